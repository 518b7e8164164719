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


def drop_journal_packets(index):
    millis = (20, 60, 100, 130, 180, 250)[index % 6]
    run_command("ip link add drop up type veth peer name drop2")
    run_command("ip link set drop2 up")
    run_command("tc qdisc add dev lo ingress")
    pid = get_pid(wait_for_server("active"))
    bypass = "dev lo ingress protocol ip priority 1"
    add_bypass = f"filter add {bypass} u32 match u32 0 0 classid 1:1"
    run_command(f"tc {add_bypass}")
    for journal_port in get_ports("journal"):
        sockets = run_command(f"ss -Htnp state established dport = :{journal_port}")
        for port in re.findall(rf":(\d+) .*:{journal_port} .*pid={pid},", sockets):
            for source, target in ((port, journal_port), (journal_port, port)):
                run_command(
                    f"tc filter add dev lo ingress protocol ip priority 2 u32 match ip sport {source}"
                    f" 0xffff match ip dport {target} 0xffff action mirred egress redirect dev drop"
                )
    with subprocess.Popen(["tc", "-batch", "-"], stdin=subprocess.PIPE, text=True) as tc:
        time.sleep(0.1)
        record_fault(f"{millis:03}ms")
        print(f"filter delete {bypass}", file=tc.stdin, flush=True)
        time.sleep(millis / 1000)
        print(add_bypass, file=tc.stdin, flush=True)
    run_command("tc filter delete dev lo ingress protocol ip priority 2")
    run_command("tc filter delete dev lo ingress")
    time.sleep(1.3)


def pause_storage_nodes(index):
    pause_seconds = (2, 5)[index % 2]
    record_fault(f"{pause_seconds}s")
    os.kill(get_pid("storage"), signal.SIGSTOP)
    time.sleep(pause_seconds)
    os.kill(get_pid("storage"), signal.SIGCONT)
    time.sleep(11)


disturb = {"packets": drop_journal_packets, "storage": pause_storage_nodes}[mode]
directory.mkdir(parents=True)
log_file = directory / "bench.log"
bench = subprocess.Popen(
    ["bin/qjfs", "bench", "observe", "--json", f"--seconds={seconds}", f"--dir={cluster}"]
    + [f"--fault-times={fault_file}", f"--output-dir={directory}", *sys.argv[4:]],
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
