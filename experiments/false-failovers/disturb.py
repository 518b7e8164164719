#!/usr/bin/env python3
"""Disturbs a loaded local cluster, and prints the takeovers and stalls for each disturbance.

Usage, in a built checkout: disturb.py DIRECTORY MODE SECONDS [BENCH_ARGUMENT...]
README.md describes the modes.
"""
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

directory, mode, seconds = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
cluster = directory / "cluster"
fault_file = directory / "faults"


def run_command(command):
    return subprocess.run(command.split(), capture_output=True, text=True).stdout


def get_pid(node):
    return int((cluster / node / "pid").read_text().split()[0])


def get_ports(name):
    return re.findall(rf"{name}-port: (\d+)", (cluster / "qjfs.yaml").read_text())


def list_servers():
    return sorted(path.name for path in cluster.glob("ns?"))


def get_state(node):
    url = f"http://127.0.0.1:{get_ports('http')[int(node[2:]) - 1]}/ready"
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(url, timeout=5).read().decode().strip()
    except OSError:
        return None


def wait_for_server(state):
    while bench.poll() is None:
        for node in list_servers():
            if get_state(node) == state:
                return node
        time.sleep(0.1)
    sys.exit("The benchmark has ended")


def record_fault(label):
    with fault_file.open("a") as faults:
        print(f"{time.time():.3f} {label}", file=faults)


def list_processes(node):
    """Returns the server last, so that its watchdog cannot react to a signal to it."""
    return [*map(int, run_command(f"pgrep -P {get_pid(node)}").split()), get_pid(node)]


def drop_elements(set_name, elements, millis):
    """The kernel ends the burst, however busy the machine is."""
    element_list = ", ".join(f"{element} timeout {millis}ms" for element in elements)
    subprocess.run(["nft", NFT_TABLE + f"add element inet t {set_name} {{ {element_list} }}"], check=True)


def drop_active_packets(node, millis):
    pids = "|".join(map(str, list_processes(node)))
    ports = set(re.findall(rf"\d]?:(\d+) .*pid=(?:{pids}),", run_command("ss -Htuanp")))
    ports |= set(re.findall(rf"\*:(\d+) .*pid=(?:{pids}),", run_command("ss -Huanp")))
    drop_elements("ports", ports, millis)


def drop_all_packets(node, millis):
    drop_elements("protocols", ["tcp", "udp"], millis)


def pause_processes(pids, millis):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(millis / 1000)
    for pid in reversed(pids):
        os.kill(pid, signal.SIGCONT)


def pause_machine(node, millis):
    pause_processes(list_processes(node), millis)


def sample_curve(index):
    name, disturbance, millis = CURVE_POINTS[index % len(CURVE_POINTS)]
    node = wait_for_server("active")
    record_fault(f"{name}-{millis:04}ms")
    disturbance(node, millis)
    time.sleep(millis / 1000 + 1.2)


def pause_storage_nodes(index):
    pause_seconds = (2, 5)[index % 2]
    record_fault(f"{pause_seconds}s")
    os.kill(get_pid("storage"), signal.SIGSTOP)
    time.sleep(pause_seconds)
    os.kill(get_pid("storage"), signal.SIGCONT)
    time.sleep(11)


NFT_TABLE = """table inet t {
  set ports { type inet_service; flags timeout; }
  set protocols { type inet_proto; flags timeout; }
  chain c { type filter hook prerouting priority 0; }
}
flush chain inet t c
add rule inet t c th sport @ports drop
add rule inet t c th dport @ports drop
add rule inet t c meta l4proto @protocols drop
"""
CURVE_POINTS = [
    *(("loss", drop_active_packets, millis) for millis in (100, 140, 170, 200, 250, 300, 450)),
    *(("steal", pause_machine, millis) for millis in (100, 140, 170, 200, 300, 450)),
    *(("outage", drop_all_packets, millis) for millis in (150, 250, 500, 900)),
]
disturb = {"curve": sample_curve, "storage": pause_storage_nodes}[mode]
directory.mkdir(parents=True)
log_file = directory / "bench.log"
bench = subprocess.Popen(
    [os.environ.get("QJFS_LAUNCHER", "bin/qjfs"), "bench", "observe", "--json", f"--seconds={seconds}"]
    + [f"--dir={cluster}", f"--fault-times={fault_file}", f"--output-dir={directory}", *sys.argv[4:]],
    stdout=(directory / "result.json").open("w"),
    stderr=log_file.open("w"),
)
while "Observing" not in log_file.read_text() and bench.poll() is None:
    time.sleep(0.2)
deadline = time.time() + seconds - 6
for fault_index in itertools.count():
    if time.time() > deadline or not wait_for_server("standby") or time.time() > deadline:
        break
    disturb(fault_index)
bench.wait()

result = json.loads((directory / "result.json").read_text())
labels = [line.split()[1] for line in fault_file.read_text().splitlines()]
faults = [event for event in result["events"] if event["event"] == "fault"]
for label in sorted(set(labels)):
    events = [event for name, event in zip(labels, faults) if name == label]
    takeover_count = sum("active" in event for event in events)
    stalls = [round(event["stallMs"]) for event in events]
    print(f"{label}: takeovers={takeover_count}/{len(events)}, stallMs={stalls}")
print({name: result[name] for name in ("failovers", "failedCalls", "wrongAnswers")})
