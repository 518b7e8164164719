#!/usr/bin/env python3
"""Measure what each client connection costs a local namespace server, and then kill that server.

Arguments: the server's PID, its client port, a number of connections, and the path of jcmd.
journal/connections.md has the results.
"""

import os
import select
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

PROTOCOL = b"org.apache.hadoop.hdfs.protocol.ClientProtocol"
USER_COUNT = 5500
IDLE_SECONDS = 20
BATCH_SIZE = 200


def encode_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2, len(value)]) + value


def encode_frame(client_id: bytes, zigzag_call_id: int, *messages: bytes) -> bytes:
    header = bytes([8, 2, 16, 0, 24, zigzag_call_id]) + encode_field(4, client_id)
    body = b"".join(bytes([len(message)]) + message for message in (header, *messages))
    return struct.pack(">I", len(body)) + body


def encode_call(client_id: bytes) -> bytes:
    method = encode_field(1, b"getFileInfo") + encode_field(2, PROTOCOL) + bytes([24, 1])
    return encode_frame(client_id, 0, method, encode_field(1, b"/"))


def open_connections(port: int, count: int) -> list[socket.socket]:
    connections: list[socket.socket] = []
    for index in range(count):
        connection = socket.create_connection(("127.0.0.1", port), 30, (f"127.0.201.{1 + index % 250}", 0))
        client_id = os.urandom(16)
        context = encode_field(2, encode_field(1, b"user%d" % (index % USER_COUNT))) + encode_field(3, PROTOCOL)
        connection.sendall(b"hrpc\x09\0\0" + encode_frame(client_id, 5, context) + encode_call(client_id))
        connections.append(connection)
        if len(connections) % BATCH_SIZE == 0 or index == count - 1:
            for waiting in connections[index // BATCH_SIZE * BATCH_SIZE:]:
                # The status of the reply's header is SUCCESS.
                assert waiting.recv(4096)[5:9] == bytes([8, 0, 16, 0])
    return connections


def read_cpu_micros(pid: int) -> int:
    """Return the time of the event loops, without that of the compiler and the collector."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    loops = (task for task in tasks if (task / "comm").read_text().startswith("request"))
    return sum(int((task / "schedstat").read_text().split()[0]) for task in loops) // 1000


def read_heap_bytes(jcmd: str, pid: int) -> int:
    return int(subprocess.check_output([jcmd, str(pid), "GC.class_histogram"]).split()[-1])


def measure_idle_micros(pid: int) -> float:
    start_micros = read_cpu_micros(pid)
    time.sleep(IDLE_SECONDS)
    return (read_cpu_micros(pid) - start_micros) / IDLE_SECONDS


def measure_kill_seconds(pid: int, connections: list[socket.socket]) -> float:
    poller = select.epoll()
    for connection in connections:
        poller.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
    start_seconds = time.monotonic()
    os.kill(pid, signal.SIGKILL)
    closed_count = 0
    while closed_count < len(connections):
        closed_count += len(poller.poll(maxevents=len(connections)))
    return time.monotonic() - start_seconds


def main() -> None:
    pid, port, count = map(int, sys.argv[1:4])
    jcmd = sys.argv[4]
    for connection in open_connections(port, count):
        connection.close()
    empty_micros = measure_idle_micros(pid)
    heap_bytes = read_heap_bytes(jcmd, pid)
    cpu_micros = read_cpu_micros(pid)
    connections = open_connections(port, count)
    print(f"connections={count} connectMicros={(read_cpu_micros(pid) - cpu_micros) / count:.1f}")
    print(f"heapBytes={(read_heap_bytes(jcmd, pid) - heap_bytes) / count:.0f}")
    print(f"idleMicrosPerSecond={measure_idle_micros(pid):.0f} withoutConnections={empty_micros:.0f}")
    print(f"killMillis={measure_kill_seconds(pid, connections) * 1000:.0f}")


if __name__ == "__main__":
    main()
