#!/usr/bin/python3
"""If the commit latency varies between 5 and 25 ms, a volume's write window stays near its minimum.

Proxies delay the replies of all nodes by 5 ms for 0.1 s, and then by 25 ms for 0.2 s. --control
delays them by 25 ms throughout. Neither may be slower than the constant 25 ms that comes first.
"""
import queue
import socket

from harness import *

QUEUE_DEPTH, FIRST_PROXY_PORT = 256, 18900
SHORT_DELAY_SECONDS, LONG_DELAY_SECONDS = 0.005, 0.025
is_delay_varying = threading.Event()


def get_reply_delay():
    is_short = is_delay_varying.is_set() and time.monotonic() % 0.3 < 0.1
    return SHORT_DELAY_SECONDS if is_short else LONG_DELAY_SECONDS


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def receive_chunks(source, chunks, get_delay):
    data = b"."
    while data:
        try:
            data = source.recv(MIB)
        except OSError:
            data = b""
        chunks.put((time.monotonic() + get_delay(), data))


def send_chunks(target, chunks):
    try:
        for send_time, data in iter(chunks.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            if not data:
                return target.shutdown(socket.SHUT_RDWR)
            target.sendall(data)
    except OSError:
        pass


def serve_proxy(listener, server_port):
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", server_port))
        except OSError:
            client.close()
            continue
        for source, target, get_delay in (
            (client, server, lambda: 0),
            (server, client, get_reply_delay),
        ):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.Queue()
            start_thread(receive_chunks, source, chunks, get_delay)
            start_thread(send_chunks, target, chunks)


def measure_write_rate(cluster):
    """Returns the rate of random 4 KiB writes, with QUEUE_DEPTH of them outstanding."""
    options = "--name=load --ioengine=nbd --rw=randwrite --time_based --ramp_time=2 --runtime=5"
    output = run(
        "fio",
        *options.split(),
        f"--iodepth={QUEUE_DEPTH}",
        f"--uri={cluster.uri('volume')}",
        "--output-format=json",
        check=True,
    ).stdout
    return round(json.loads(output[output.index("{") :])["jobs"][0]["write"]["iops"])


def main():
    with Cluster(journal="256M", start=False) as cluster:
        for port, node in enumerate(cluster.nodes, FIRST_PROXY_PORT):
            start_thread(serve_proxy, socket.create_server(("127.0.0.1", port)), cluster.port(node))
            cluster.edit(node, r"\nlisten = ", f'\nadvertise = "127.0.0.1:{port}"\nlisten = ')
        cluster.up()
        cluster.create("volume")
        constant_rate = measure_write_rate(cluster)
        if not IS_CONTROL:
            is_delay_varying.set()
        varying_rate = measure_write_rate(cluster)
    note(f"{constant_rate} writes/s at the constant latency, and then {varying_rate}")
    if varying_rate < constant_rate * 0.7:
        print("BUG: a latency that is lower at times reduces the write rate")
        return True
    return False


run_main(main)
