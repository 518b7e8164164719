"""Runs two service address agents beside mock servers, under with-subnet, and prints what clients see.

Usage: service_address.py LAUNCHER DIRECTORY
"""

import socket
import subprocess
import sys
import time
from pathlib import Path

LAUNCHER, DIRECTORY = sys.argv[1], Path(sys.argv[2])
ADDRESS = ("192.0.2.101", 8020)
ETH_P_ALL = 3
CONFIG = """
cluster-id: test
namespace-servers:
- {id: ns1, host: 192.0.2.1, bind-host: 0.0.0.0, service-address: 192.0.2.101}
- {id: ns2, host: 192.0.2.2, bind-host: 0.0.0.0, service-address: 192.0.2.102}
journal-servers: [{id: jn1, host: 192.0.2.10}]
"""
# Sends its ID to each client, and nothing more.
MOCK_SERVER = """
import socket, sys
listener, clients = socket.create_server(("", 8020)), []
while True:
    clients.append(listener.accept()[0])
    clients[-1].send(sys.argv[1].encode())
"""


def start_process(server_id: str, *command: str) -> None:
    subprocess.Popen(["ip", "netns", "exec", server_id, *command], cwd=DIRECTORY, stdout=sys.stderr)


def start_agent(server_id: str) -> None:
    start_process(server_id, LAUNCHER, "service-address", "--config=qjfs.yaml", f"--id={server_id}")


def set_link(server_id: str, state: str) -> None:
    subprocess.run(["ip", "-netns", server_id, "link", "set", "eth0", state], check=True)


def connect_client() -> socket.socket:
    while True:
        try:
            return socket.create_connection(ADDRESS)
        except OSError:
            time.sleep(0.1)


def wait_for_datagram(source: str, content: bytes) -> None:
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.bind(("ns2", ETH_P_ALL))
        while True:
            packet = capture.recv(2048)
            if packet[9] == socket.IPPROTO_UDP and packet[12:16] == socket.inet_aton(source) and content in packet:
                return


def print_events(client: socket.socket) -> None:
    """The client sends nothing, so only a tickle can end its wait."""
    try:
        while data := client.recv(3):
            print(data.decode())
    except ConnectionResetError:
        print("reset")


def main() -> None:
    (DIRECTORY / "qjfs.yaml").write_text(CONFIG)
    for server_id in ("ns1", "ns2"):
        start_process(server_id, sys.executable, "-c", MOCK_SERVER, server_id)
        start_agent(server_id)
    start_process("ns2", sys.executable, "-m", "http.server", "9870")
    wait_for_datagram("192.0.2.2", b"")
    client = connect_client()
    wait_for_datagram("192.0.2.1", socket.inet_aton("192.0.2.10") + client.getsockname()[1].to_bytes(2, "big"))
    client.recv(3, socket.MSG_PEEK)

    set_link("ns1", "down")
    (DIRECTORY / "ready").write_text("active")
    print_events(client)

    client = connect_client()
    client.recv(3, socket.MSG_PEEK)
    set_link("ns1", "up")
    print_events(client)
    print(connect_client().recv(3).decode())


main()
