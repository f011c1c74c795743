"""Certificates, roles and encryption, each through the clients that an operator has."""

import contextlib
import shutil
import socket
import ssl
import stat

import nbd
import pytest

from harness.cluster import JOURNAL_SIZE, MIB, NODES
from harness.etcd import run_etcdctl
from harness.processes import TIMEOUT_SECONDS, assert_fails, run_command, start_child
from harness.volume import connect


def issue(cluster, role, name):
    cluster.run("cluster", "issue", role, name, "--dir", cluster.directory)
    return cluster.directory / name


def create_other_cluster(cluster, directory):
    cluster.run("cluster", "init", "--dir", directory / "other", "--etcd", "127.0.0.1:1")
    return directory / "other"


def get_store_address(cluster, node):
    host, port = cluster.read_config(node)["node"]["stores"][0]["listen"].split(":")
    return host, int(port)


def get_tcp_uri(cluster, volume, scheme):
    return f"{scheme}://{cluster.read_config('gateway0')['gateway']['listen'][-1]}/{volume.name}"


def create_client_context(certificate_path=None, key_path=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if certificate_path:
        context.load_cert_chain(certificate_path, key_path)
    return context


def call_server(address, context):
    """Returns the certificate of a server that accepts the client's."""
    with (socket.create_connection(address, TIMEOUT_SECONDS) as connection,
          context.wrap_socket(connection) as stream):
        assert stream.recv(1), "the server sends a heartbeat"
        return ssl.DER_cert_to_PEM_cert(stream.getpeercert(binary_form=True))


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_issued_files_are_private_and_never_replaced(executable, directory):
    def run_cluster(*arguments, check=False):
        return run_command(executable, "cluster", *arguments, "--dir", directory / "c", check=check)

    assert_fails(run_cluster("init", "--etcd", "a,b"), "use 3 or 5")
    assert_fails(run_cluster("init", "--etcd", "a,a,b"), "needs ports 2379 and 2380")
    assert_fails(run_cluster("issue", "admin", "alice"), "ca-cert.pem")
    run_cluster("init", "--etcd", "a,b,[::1]:4000", check=True)
    run_cluster("issue", "node", *(f"n{index}" for index in range(600)), "--store", 'a"b',
                check=True)
    for role, name in [("nbd-client", "vm"), ("gateway", "g"), ("controller", "c"), ("admin", "a")]:
        run_cluster("issue", role, name, "--offline", check=True)
    layout_keys = list(directory.rglob("layout-key.pem"))
    assert {path.parent.name for path in layout_keys} == {
        "c", "a", *(f"n{index}" for index in range(600))}
    assert len(layout_keys) == 603 and len({path.read_bytes() for path in layout_keys}) == 1
    for path in [directory / "c", *(directory / "c").rglob("*")]:
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600), path

    files = read_tree(directory)
    for arguments, expected_text in [
            (["init", "--etcd", "a,b,c"], "is not empty"),
            (["issue", "gateway", "new", "n599", "--offline"], "already exists"),
            (["issue", "gateway", "new", "new"], "given twice"),
            (["issue", "admin", "../outside"], "invalid admin name"),
            (["issue", "gateway", "new=a,DNS:b"], "DNS:b"),
            (["issue", "node", "new"], "at least one --store"),
            (["issue", "node", "new", "--store", "a", "--journal-size", "4K"], "--journal-size"),
            (["renew", "n1", "absent"], "holds no certificate")]:
        assert_fails(run_cluster(*arguments), expected_text)
        assert read_tree(directory) == files, arguments


def test_key_that_others_can_read_is_refused(new_cluster):
    new_cluster.configure()
    for name in ("node0/key.pem", "ca-key.pem"):
        (new_cluster.directory / name).chmod(0o640)
    assert_fails(new_cluster.run("node", "--config", new_cluster.get_config_path("node0"),
                                 check=False), "key.pem' has mode 0640")
    assert_fails(new_cluster.run("cluster", "issue", "admin", "alice", "--dir",
                                 new_cluster.directory, check=False), "chmod 600")


def test_node_needs_a_valid_and_private_layout_key(new_cluster):
    def assert_node_fails(expected_text):
        assert_fails(new_cluster.run("node", "--config", new_cluster.get_config_path("node0"),
                                     check=False), expected_text)

    new_cluster.configure()
    path = new_cluster.directory / "node0/layout-key.pem"
    shutil.copy(new_cluster.directory / "node0/key.pem", path)
    assert_node_fails("layout-key.pem' holds no PEM block")
    path.chmod(0o640)
    assert_node_fails("layout-key.pem' has mode 0640")
    path.unlink()
    assert_node_fails("layout-key.pem': No such file")


def test_layout_from_a_gateway_needs_the_nodes_key(cluster, volume, directory):
    def has_logged_refusal(node):
        return "its signature is invalid" in cluster.read_log(node)

    cluster.stop("controller0")
    with connect(volume.get_uri()) as handle:
        cluster.stop("node2")
        cluster.run("volume", "set", volume.name, "--iops", 100000)
        cluster.start("node2")
        cluster.stop("node1")
        handle.pwrite(b"data", 0)  # Its quorum includes node2.
        assert not has_logged_refusal("node2")

        cluster.run("volume", "set", volume.name, "--iops", 200000)
        shutil.copy(create_other_cluster(cluster, directory) / "layout-key.pem",
                    cluster.directory / "node1")
        cluster.start("node1")
        cluster.wait_until(lambda: has_logged_refusal("node1"), "node1 refuses the layout")
        cluster.start("controller0")  # Its role, not a signature, authorizes what it sends.
        volume.wait_until_healthy()


@pytest.mark.parametrize("command", ["node", "controller"])
def test_gateway_certificate_starts_no_other_server(new_cluster, command):
    new_cluster.configure()
    for name in ("cert.pem", "key.pem"):
        shutil.copy(new_cluster.directory / "gateway0" / name,
                    new_cluster.directory / f"{command}0")
    assert_fails(new_cluster.run(command, "--config", new_cluster.get_config_path(f"{command}0"),
                                 check=False), "has the role 'gateway'")


@pytest.mark.sanitize
def test_store_admits_only_the_clusters_certificates(cluster, directory):
    address = get_store_address(cluster, "node0")
    other, vm = create_other_cluster(cluster, directory), issue(cluster, "nbd-client", "vm")
    admin_files = (cluster.directory / "cert.pem", cluster.directory / "key.pem")
    old_context = create_client_context(*admin_files)
    old_context.maximum_version = ssl.TLSVersion.TLSv1_2
    for context, alert in [
            (create_client_context(), "CERTIFICATE_REQUIRED"),
            (create_client_context(other / "cert.pem", other / "key.pem"), "UNKNOWN_CA"),
            (create_client_context(vm / "client-cert.pem", vm / "client-key.pem"),
             "BAD_CERTIFICATE"),
            (old_context, "PROTOCOL_VERSION")]:
        with pytest.raises(ssl.SSLError, match=alert):
            call_server(address, context)
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection:
        connection.sendall(bytes(5))
        assert connection.recv(1) in (b"", b"\x15"), "plaintext gets an alert or a close"
    call_server(address, create_client_context(*admin_files))


@pytest.mark.sanitize
def test_gateway_and_node_certificates_cannot_administer(cluster, volume):
    for holder in ("gateway0", "node0"):
        def run_as_holder(*arguments):
            return cluster.run(*arguments, "--config", cluster.get_config_path(holder), check=False)

        for arguments in (["volume", "create", "new", "--size", "1M"],
                          ["volume", "delete", volume.name, "--yes"],
                          ["volume", "resize", volume.name, "--size", "1G"],
                          ["node", "drain", "node1"]):
            assert run_as_holder(*arguments).returncode == 1, (holder, arguments)
    # Comparing replicas needs the messages that stores send to each other.
    assert_fails(cluster.run("volume", "verify", volume.name, "--config",
                             cluster.get_config_path("gateway0"), check=False),
                 "role 'gateway' may not send")
    status = cluster.get_status()
    assert status["health"] == "ok"
    assert [cluster.get_store_status(node)["replica_count"] for node in NODES] == [1, 1, 1]
    assert volume.get_info()["size_bytes"] == volume.size


def test_etcd_enforces_roles(cluster, directory):
    issue(cluster, "nbd-client", "vm")
    for holder, arguments in [
            ("gateway0", ["put", "/walbd/catalog/volumes/0/x", "x"]),
            ("gateway0", ["del", "/walbd/catalog/nodes/node0"]),
            ("gateway0", ["auth", "disable"]),
            ("gateway0", ["user", "grant-role", "gateway", "root"]),
            ("gateway0", ["member", "remove", "1"]),
            ("node0", ["del", "--prefix", "/walbd/catalog/volumes/"]),
            ("node0", ["put", "/walbd/leader", "x"]),
            ("vm", ["get", "/walbd/cluster"])]:
        assert_fails(run_etcdctl(cluster, holder, *arguments), "permission denied")
    assert run_etcdctl(cluster, "gateway0", "get", "/walbd/cluster").stdout
    assert run_etcdctl(cluster, "", "user", "list").stdout

    other = create_other_cluster(cluster, directory)
    for port, holder in [(cluster.base_port, None), (cluster.base_port, other),
                         (cluster.base_port + 1, cluster.directory / "gateway0")]:
        context = create_client_context(*([holder / "cert.pem", holder / "key.pem"]
                                          if holder else []))
        # The alert depends on the Go version of etcd's build.
        with pytest.raises(ssl.SSLError, match="BAD_CERTIFICATE|CERTIFICATE_REQUIRED|UNKNOWN_CA"):
            call_server(("127.0.0.1", port), context)


def test_gateway_certificate_cannot_serve_as_a_store(cluster):
    cluster.stop("node0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.directory / "gateway0/cert.pem",
                            cluster.directory / "gateway0/key.pem")
    with socket.create_server(get_store_address(cluster, "node0")) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        client = start_child([cluster.executable, "node", "list", "--config",
                              cluster.get_config_path()])
        with pytest.raises(ssl.SSLError, match="BAD_CERTIFICATE"):
            while True:
                # The controller may give up on a connection.
                with contextlib.suppress(ConnectionError, ssl.SSLEOFError, ssl.SSLZeroReturnError):
                    context.wrap_socket(listener.accept()[0], server_side=True)
                    pytest.fail("a client accepted the gateway's certificate")
    assert client.wait(TIMEOUT_SECONDS) == 0


def test_running_node_uses_a_renewed_certificate(cluster):
    certificate_path = cluster.directory / "node0" / "cert.pem"
    previous = certificate_path.read_text()
    cluster.run("cluster", "renew", "--dir", cluster.directory, "--days", 30)
    context = create_client_context(cluster.directory / "cert.pem", cluster.directory / "key.pem")
    presented = call_server(get_store_address(cluster, "node0"), context)
    assert presented == certificate_path.read_text() != previous
    assert "expires in 30 days" in cluster.read_log("node0")
    assert cluster.get_status()["health"] == "ok"


def test_servers_wait_until_an_expired_certificate_of_etcd_is_renewed(cluster):
    servers = ("controller0", "node0", "gateway0")
    cluster.stop(*servers)
    certificate_path = cluster.directory / "etcd0" / "cert.pem"
    valid_certificate = certificate_path.read_text()
    request_path = certificate_path.with_name("request.pem")
    run_command("openssl", "x509", "-x509toreq", "-in", certificate_path, "-copy_extensions",
                "copy", "-key", certificate_path.with_name("key.pem"), "-out", request_path)
    run_command("openssl", "x509", "-req", "-in", request_path, "-copy_extensions", "copy",
                "-days", -1, "-CA", cluster.directory / "ca-cert.pem", "-CAkey",
                cluster.directory / "ca-key.pem", "-out", certificate_path)
    cluster.start(*servers, wait=False)
    cluster.wait_until(lambda: all("has expired" in cluster.read_log(name) for name in servers),
                       "each server has refused etcd's certificate")
    certificate_path.write_text(valid_certificate)
    cluster.wait_until(lambda: all(map(cluster.has_become_ready, servers)), "each server is ready")


@pytest.mark.sanitize
@pytest.mark.parametrize("encryption_option", ["--encrypt-local", "--encrypt-local=false"],
                         ids=["all_traffic", "handshake_only"])
def test_encrypted_cluster_replicates_and_resyncs(new_cluster, create_volume, encryption_option):
    new_cluster.run_dev("up", "--no-start", encryption_option, "--base-port",
                        new_cluster.base_port, "--journal-size", JOURNAL_SIZE, "--store-size", "8G")
    new_cluster.start_all()
    volume = create_volume()
    load = volume.start_load()
    load.wait_for_writes(MIB)
    new_cluster.kill("node1")
    load.wait_for_writes(3 * JOURNAL_SIZE)
    new_cluster.start("node1")
    volume.check_promises()


@pytest.mark.sanitize
@pytest.mark.cluster_options(nbd_tcp=True)
def test_nbd_over_tls_admits_only_client_certificates(cluster, volume, directory):
    def connect(certificate_directory):
        handle = nbd.NBD()
        handle.set_tls_certificates(str(certificate_directory))
        handle.connect_uri(get_tcp_uri(cluster, volume, "nbds"))
        return handle

    vm = issue(cluster, "nbd-client", "vm")
    handle = connect(vm)
    data = bytes(range(251)) * (20 * MIB // 251)
    handle.pwrite(data, 3)
    assert handle.get_tls_negotiated() and handle.pread(len(data), 3) == data
    handle.shutdown()

    for holder in (None, cluster.directory / "node0", create_other_cluster(cluster, directory)):
        for name in ("cert.pem", "key.pem"):
            (vm / f"client-{name}").unlink(missing_ok=True)
            if holder:
                shutil.copy(holder / name, vm / f"client-{name}")
        with pytest.raises(nbd.Error):
            connect(vm)
    assert "role 'node'" in cluster.read_log("gateway0")


@pytest.mark.cluster_options(nbd_tcp=True)
def test_nbd_over_tls_answers_the_requests_before_a_disconnect(cluster, volume):
    handle = nbd.NBD()
    handle.set_tls_certificates(str(issue(cluster, "nbd-client", "vm")))
    handle.connect_uri(get_tcp_uri(cluster, volume, "nbds"))
    errors = []
    cluster.pause("gateway0")  # It then receives the writes and the close_notify together.
    for index in range(4):
        handle.aio_pwrite(nbd.Buffer(512), index * 512,
                          completion=lambda error: errors.append(error.value))
    handle.aio_disconnect()
    cluster.resume("gateway0")
    while not handle.aio_is_closed():
        assert handle.poll(int(TIMEOUT_SECONDS * 1000)) == 1
    assert errors == 4 * [0]


@pytest.mark.root
def test_nbd_off_loopback_requires_tls(new_cluster, network, create_volume, directory):
    cluster = new_cluster
    host = network.get_address("gateway1")
    cluster.stop("gateway1")
    shutil.rmtree(cluster.directory / "gateway1")
    cluster.run("cluster", "revoke", "gateway1")
    cluster.run("cluster", "issue", "gateway", f"gateway1={host}", "--socket", "nbd.sock",
                "--all-volumes", "--dir", cluster.directory)
    cluster.start("gateway1")
    volume = create_volume()
    vm = issue(cluster, "nbd-client", "vm")
    uri = cluster.run("volume", "uri", volume.name, "--gateway", "gateway1", "--tcp").stdout.strip()
    assert uri == f"nbds://{host}:10809/{volume.name}"

    def run_client(*arguments):
        return run_command(*cluster.command_prefix, *arguments, check=False)

    # libnbd reports NBD_REP_ERR_TLS_REQD as ENOTSUP.
    assert_fails(run_client("nbdinfo", uri.replace("nbds", "nbd")), "Operation not supported")
    assert_fails(run_client("qemu-img", "info", uri.replace("nbds", "nbd")), "TLS")
    written = run_client(
        "qemu-io", "--object", f"tls-creds-x509,id=tls0,endpoint=client,dir={vm}", "--image-opts",
        f"driver=nbd,host={host},port=10809,export={volume.name},tls-creds=tls0",
        "-c", "write -P 90 0 8M")
    assert written.returncode == 0, written.stderr
    copied = run_client("nbdcopy", f"{uri}?tls-certificates={vm}", directory / "copy")
    assert copied.returncode == 0, copied.stderr
    with open(directory / "copy", "rb") as image:
        assert image.read(8 * MIB + 1) == bytes([90]) * (8 * MIB) + bytes(1)


def test_authority_is_replaced_under_load(cluster, volume, directory):
    """Follows the procedure of docs/security.md."""
    def restart(*names):
        for name in names:
            cluster.stop(name)
            cluster.start(name)
            volume.wait_until_healthy()

    new = create_other_cluster(cluster, directory)
    shutil.copy(cluster.get_config_path(), new)
    for arguments in (["controller", "controller0"], ["gateway", "gateway0", "--all-volumes"],
                      ["node", *NODES, "--store", "unused"]):
        cluster.run("cluster", "issue", *arguments, "--dir", new)
    holders = ["", *cluster.list_processes()]
    old_context = create_client_context(cluster.directory / "cert.pem",
                                        cluster.directory / "key.pem")
    load = volume.start_load()

    for holder in holders:
        with open(cluster.directory / holder / "ca-cert.pem", "a") as trusted:
            trusted.write((new / "ca-cert.pem").read_text())
    restart("etcd0")
    with open(cluster.directory / "certificates.txt", "a") as certificates:
        certificates.write((new / "certificates.txt").read_text())
    cluster.run("status")
    for names in (["cert.pem", "key.pem"], ["ca-cert.pem"]):
        for holder in holders:
            for name in names:
                shutil.copy(new / holder / name, cluster.directory / holder)
    for holder in ("", "controller0", *NODES):
        shutil.copy(new / holder / "layout-key.pem", cluster.directory / holder)
    shutil.copy(new / "ca-key.pem", cluster.directory)  # `dev start` loads the CA.
    restart("etcd0", "controller0", *NODES)

    load.wait_for_writes(MIB)
    assert load.get_counter("session_count") == 1
    volume.check_promises()
    for address in (get_store_address(cluster, "node0"), ("127.0.0.1", cluster.base_port)):
        with pytest.raises(ssl.SSLError, match="UNKNOWN_CA|BAD_CERTIFICATE"):
            call_server(address, old_context)
