"""A minimal pipelining NBD client, and a second network namespace for remote TLS clients."""
import ctypes
import glob
import os
import select
import shutil
import socket
import ssl
import struct
import threading
from harness import WALBD, run, wait_for

READ, WRITE, DISC, FLUSH, TRIM, CACHE, ZERO, STATUS = range(8)
GATEWAY_HOST, CLIENT_HOST = "192.0.2.1", "192.0.2.2"


class Refused(Exception):
    pass


class RemoteHost:
    """Makes the gateways of a stopped cluster serve NBD over TLS on a veth pair."""

    def __init__(self, cluster, gateways=("gateway0",)):
        self.cluster, self.ports = cluster, {
            name: 10809 + index for index, name in enumerate(gateways)
        }
        holder = cluster.spawn("unshare", "--net", "sleep", "3000")
        self.namespace = f"/proc/{holder.pid}/ns/net"
        assert wait_for(
            lambda: os.readlink(self.namespace) != os.readlink("/proc/self/ns/net"), 5, 0.02
        )
        self.prefix = ["nsenter", f"--net={self.namespace}"]
        run(
            "ip",
            "link",
            "add",
            "name",
            "server0",
            "type",
            "veth",
            "peer",
            "name",
            "client0",
            "netns",
            holder.pid,
            check=True,
        )
        for prefix, device, host in (
            ([], "server0", GATEWAY_HOST),
            (self.prefix, "client0", CLIENT_HOST),
        ):
            run(*prefix, "ip", "address", "add", f"{host}/24", "dev", device, check=True)
            run(*prefix, "ip", "link", "set", device, "up", check=True)
        for path in glob.glob(cluster.path("**", "certificates.txt"), recursive=True):
            os.unlink(path)  # The gateways are issued again.
        for name, port in self.ports.items():
            shutil.rmtree(cluster.path(name))
            run(
                WALBD,
                "cluster",
                "issue",
                "gateway",
                f"{name}={GATEWAY_HOST}:{port}",
                "--all-volumes",
                "--offline",
                "--socket",
                cluster.path(name, "nbd.sock"),
                "--dir",
                cluster.dir,
                check=True,
            )
            cluster.edit(
                name, r"listen = \[(.*)\]", rf'threads = 2\nlisten = [\1, "127.0.0.1:{port}"]'
            )
        run(WALBD, "cluster", "issue", "nbd-client", "client", "--dir", cluster.dir, check=True)
        self.certificates = cluster.path("client")
        self.context = ssl.create_default_context(cafile=self.certificates + "/ca-cert.pem")
        self.context.load_cert_chain(
            self.certificates + "/client-cert.pem", self.certificates + "/client-key.pem"
        )

    def call_inside(self, function):
        results = []

        def enter_and_call():
            with open(self.namespace) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            try:
                results.append(function())
            except Exception as error:
                results.append(error)

        thread = threading.Thread(target=enter_and_call, daemon=True)
        thread.start()
        thread.join()
        if isinstance(results[0], Exception):
            raise results[0]
        return results[0]

    def get_uri(self, export, gateway="gateway0"):
        address = f"{GATEWAY_HOST}:{self.ports[gateway]}"
        return f"nbds://{address}/{export}?tls-certificates={self.certificates}"

    def connect_libnbd(self, export, gateway="gateway0"):
        import nbd

        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        self.call_inside(lambda: handle.connect_uri(self.get_uri(export, gateway)))
        return handle

    def connect_raw(self, export, gateway="gateway0", transport="tls", timeout=30, **options):
        if transport == "unix":
            return connect_unix(self.cluster, export, gateway, timeout, **options)
        is_tls = transport == "tls"
        stream = self.call_inside(socket.socket) if is_tls else socket.socket()
        stream.settimeout(timeout)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.connect((GATEWAY_HOST if is_tls else "127.0.0.1", self.ports[gateway]))
        return RawClient(stream, export, self.context if is_tls else None, **options)


def connect_unix(cluster, export, gateway="gateway0", timeout=30, **options):
    stream = socket.socket(socket.AF_UNIX)
    stream.settimeout(timeout)
    stream.connect(cluster.path(gateway, "nbd.sock"))
    return RawClient(stream, export, **options)


def encode_request(command, cookie, offset, size, flags=0):
    return struct.pack(">IHHQQI", 0x25609513, flags, command, cookie, offset, size)


class RawClient:
    def __init__(self, stream, export, tls_context=None, final_option=7):
        self.stream = stream
        try:
            self.receive_exactly(18)
            stream.sendall(struct.pack(">I", 3))
            if tls_context:
                self.send_option(5)
                self.stream = tls_context.wrap_socket(stream, server_hostname=GATEWAY_HOST)
            name = struct.pack(">I", len(export)) + export.encode()
            self.send_option(8)
            self.send_option(10, name + struct.pack(">II", 1, 15) + b"base:allocation")
            self.size, self.flags = struct.unpack(
                ">HQH", self.send_option(final_option, name + b"\0\0")[0]
            )[1:]
        except BaseException:
            self.close()
            raise

    def receive_exactly(self, size):
        data = b""
        while len(data) < size:
            piece = self.stream.recv(size - len(data))
            if not piece:
                raise ConnectionResetError("the gateway closed the connection")
            data += piece
        return data

    def send_option(self, option, data=b""):
        self.stream.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)
        replies = []
        while True:
            _, _, kind, size = struct.unpack(">QIII", self.receive_exactly(20))
            body = self.receive_exactly(size)
            if kind >> 31:
                raise Refused(f"{kind:#x} {body.decode()}")
            if kind == 1:
                return replies
            replies.append(body)

    def exchange(self, output, replies, expected_count, timeout, stop_when_sent=False):
        """Sends `output` and stores (error, payload) by cookie in `replies`. `timeout` bounds
        silence."""
        self.stream.setblocking(False)
        output, received = memoryview(output), bytearray()
        while len(replies) < expected_count and (output or not stop_when_sent):
            readable, writable, _ = select.select(
                [self.stream], [self.stream] if output else [], [], timeout
            )
            if not readable and not writable:
                raise TimeoutError(f"no reply within {timeout} s")
            try:
                while writable and output:
                    output = output[self.stream.send(output[: 1 << 18]) :]
            except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            is_closed = False
            try:
                while readable and not is_closed:
                    piece = self.stream.recv(1 << 18)
                    received += piece
                    is_closed = not piece
            except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            while len(received) >= 16:
                magic, error, cookie = struct.unpack_from(">IIQ", received)
                size, payload = 16, b""
                if magic != 0x67446698:
                    assert magic == 0x668E33EF, f"reply magic {magic:#x}"
                    if len(received) < 20 or len(received) < (
                        size := 20 + struct.unpack_from(">I", received, 16)[0]
                    ):
                        break
                    payload = bytes(received[20:size])
                    error = struct.unpack_from(">I", payload)[0] if error & 0x8000 else 0
                assert cookie not in replies, f"second reply for cookie {cookie}"
                replies[cookie] = (error, payload)
                del received[:size]
            if is_closed and len(replies) < expected_count:
                raise ConnectionResetError("the gateway closed the connection")

    def close(self):
        self.stream.close()
