"""Forwards loopback TCP connections, and delays the server's bytes. Usage: delay_proxy.py PORT
SERVER_PORT SECONDS
"""
import queue
import socket
import sys
import threading
import time

port, server_port, delay_seconds = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])


def receive_chunks(source, chunks, delay):
    data = b"."
    while data:
        try:
            data = source.recv(1 << 20)
        except OSError:
            data = b""
        chunks.put((time.monotonic() + delay, data))


def send_chunks(target, chunks):
    try:
        for send_time, data in iter(chunks.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            if not data:
                return target.shutdown(socket.SHUT_RDWR)
            target.sendall(data)
    except OSError:
        pass


listener = socket.create_server(("127.0.0.1", port))
while True:
    client = listener.accept()[0]
    try:
        server = socket.create_connection(("127.0.0.1", server_port))
    except OSError:
        client.close()
        continue
    for source, target, delay in ((client, server, 0), (server, client, delay_seconds)):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        chunks = queue.Queue()
        threading.Thread(target=receive_chunks, args=(source, chunks, delay), daemon=True).start()
        threading.Thread(target=send_chunks, args=(target, chunks), daemon=True).start()
