"""Who reaches the REST API, and what it does with bad requests."""

import json
import ssl

import pytest

from harness.access import is_admitted_by_etcd, is_admitted_by_store
from harness.api import ApiClient
from harness.cluster import MIB
from harness.processes import assert_fails, run_command

PUT = b"PUT /v1/volumes/vm HTTP/1.1\r\nHost: a\r\n"


def run_curl(cluster, url, *arguments):
    return run_command("curl", "--silent", "--show-error", "--noproxy", "*", "--cacert",
                       cluster.directory / "ca-cert.pem", *arguments, url + "/v1/volumes",
                       check=False)


def get_curl_credentials(directory):
    return "--cert", directory / "cert.pem", "--key", directory / "key.pem"


def test_only_provisioners_and_administrators_are_admitted(cluster, directory):
    url = cluster.run("api", "url").stdout.strip()
    assert url.startswith("https://127.0.0.1:")
    for holder in ("provisioner", ""):
        result = run_curl(cluster, url, *get_curl_credentials(cluster.directory / holder))
        assert json.loads(result.stdout)["volumes"] == []
    other = directory / "other"
    cluster.run("cluster", "init", "--dir", other, "--etcd", "127.0.0.1")
    for arguments in [(), get_curl_credentials(other),
                      *(get_curl_credentials(cluster.directory / name)
                        for name in ("gateway0", "node0", "etcd0"))]:
        result = run_curl(cluster, url, *arguments)
        assert result.returncode != 0 and result.stdout == "", arguments
    assert run_curl(cluster, url.replace("https", "http")).stdout == ""


def test_provisioner_reaches_only_the_api_until_it_is_revoked(cluster):
    cluster.run("cluster", "issue", "provisioner", "cloud", "--dir", cluster.directory)
    assert sorted(path.name for path in (cluster.directory / "cloud").iterdir()) == [
        "ca-cert.pem", "cert.pem", "key.pem"]
    assert not is_admitted_by_etcd(cluster, "cloud")
    assert not is_admitted_by_store(cluster, "cloud", "node0", expected_alert="BAD_CERTIFICATE")
    clients = [ApiClient(cluster, "cloud") for _ in range(2)]
    clients[0].call("PUT", "/volumes/vm", {"size_bytes": MIB})
    cluster.run("cluster", "revoke", "cloud")
    for client in clients:
        try:
            assert client.get_failure("DELETE", "/volumes/vm") == (403, "permission_denied")
        except OSError:  # The controller has closed the connection.
            pass
    assert ApiClient(cluster).call("GET", "/volumes/vm")["state"] == "active"


def test_renewal_lets_a_controller_of_release_0_3_serve(new_cluster):
    cluster = new_cluster
    cluster.configure()
    directory = cluster.directory / "controller0"
    run_command("openssl", "req", "-x509", "-days", 3650, "-subj", "/OU=controller0/CN=controller",
                "-config", "/dev/null", "-addext", "basicConstraints=critical,CA:FALSE",
                "-addext", "extendedKeyUsage=clientAuth", "-CA", cluster.directory / "ca-cert.pem",
                "-CAkey", cluster.directory / "ca-key.pem", "-key", directory / "key.pem",
                "-out", directory / "cert.pem")
    cluster.start_all()
    with pytest.raises(ssl.SSLCertVerificationError):
        ApiClient(cluster).call("GET", "/volumes")
    cluster.run("cluster", "renew", "controller0", "--dir", cluster.directory)
    assert ApiClient(cluster).call("GET", "/volumes")["volumes"] == []


def test_configuration_moves_or_disables_the_api(cluster):
    port = ApiClient(cluster).url.rpartition(":")[2]
    cluster.run("cluster", "issue", "controller", f"second=127.0.0.2:{port}", "--dir",
                cluster.directory)
    cluster.stop("controller0")
    cluster.get_config_path("controller0").write_text(cluster.get_config_path("second").read_text())
    for name in ("cert.pem", "key.pem"):
        (cluster.directory / "second" / name).replace(cluster.directory / "controller0" / name)
    cluster.start("controller0")
    api = ApiClient(cluster, controller="second")
    assert api.url == f"https://127.0.0.2:{port}" and api.call("GET", "/volumes")["volumes"] == []
    cluster.stop("controller0")
    with cluster.edit_config("controller0") as config:
        config["controller"]["api"] = False
    cluster.start("controller0")
    assert_fails(cluster.run("api", "url", check=False), "no running controller serves the API")


def test_malformed_and_oversized_requests_are_refused_before_their_end(cluster):
    api = ApiClient(cluster)
    for request, expected_status in [
            (b"\x00\xff garbage\r\n\r\n", 400),
            (PUT + b"Content-Length: -1\r\n\r\n", 400),
            (PUT + b"Content-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
            (PUT + b"Transfer-Encoding: gzip\r\n\r\n", 400),
            (PUT + b"Content-Length: 1000000000000\r\n\r\n", 413),
            (PUT + b"Content-Length: 65537\r\n\r\n{", 413),
            (PUT + b"Transfer-Encoding: chunked\r\n\r\n10001\r\n", 413),
            (PUT + b"Transfer-Encoding: chunked\r\n\r\n1;" + b"a" * 200000, 413),
            (PUT + b"a: b\r\n" * 2000, 431),
            (PUT + b"a: b\r\n" * 2000 + b"\r\n", 431),
            (b"GET /" + b"a" * 9000, 431)]:
        with api.connect_tls() as connection, connection.makefile("rb") as reader:
            connection.sendall(request)
            assert int(reader.readline().split()[1]) == expected_status, request[:100]
    for body in [b"{", b"[" * 60000, b"[" * 30000 + b"]" * 30000, b'{"size_bytes": "\xff"}', {}, [],
                 *({"size_bytes": size} for size in ("4096", -4096, 4096.5, 1 << 64, 0, None)),
                 *({"size_bytes": MIB} | field for field in [
                     {"sise": 1}, {"labels": {"a": 1}}, {"labels": {"a b": ""}},
                     {"limits": {"iops_burst": 5}}, {"device_class": "a b"}])]:
        assert api.get_failure("PUT", "/volumes/vm", body) == (400, "invalid_argument"), body
    for path in ["/", "/%", "/a%2Fb", "/%00", "/%ff", "/vm?unknown=1", "/vm?volume=a",
                 "/vm?force=1", "/vm?id=xyz", "/vm?force=true&force=false"]:
        assert api.get_failure("DELETE", "/volumes" + path) == (400, "invalid_argument"), path
    for query in ["page_size=0", "page_size=1001", "page_size=a", "page_token=/", "label=a%20b"]:
        assert api.get_failure("GET", "/volumes?" + query) == (400, "invalid_argument"), query
    assert api.call("GET", "/volumes")["volumes"] == []


def test_pipelined_and_chunked_requests_are_answered_in_order(cluster):
    with ApiClient(cluster).connect_tls() as connection, connection.makefile("rb") as reader:
        connection.sendall(PUT + b"Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n")
        assert reader.readline() + reader.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b'2\r\n{"\r\n11\r\nsize_bytes":4096}\r\n0\r\n\r\n'
                           b"DELETE /v1/volumes/vm HTTP/1.1\r\n\r\n"
                           b"GET /v1/volumes/vm HTTP/1.1\r\nConnection: close\r\n\r\n")
        assert [line.split()[1] for line in reader if line.startswith(b"HTTP/")] == [
            b"200", b"204", b"404"]


def test_stalled_connections_are_closed_and_keep_no_client_out(cluster):
    api = ApiClient(cluster)
    silent_connections = [api.connect_tcp() for _ in range(300)]
    with api.connect_tls() as connection:
        connection.sendall(PUT)
        assert api.call("GET", "/volumes")["volumes"] == []
        assert connection.recv(1) == b""
    for silent_connection in silent_connections:
        with silent_connection:
            assert silent_connection.recv(1) == b""
