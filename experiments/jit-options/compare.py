#!/usr/bin/env python3
"""Measures the stall of a kill for each variant of the standby's JVM options.

Usage, in a built checkout on 8 cores: compare.py DIRECTORY LOAD SECONDS [VARIANT...]
"""
import collections
import itertools
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

VARIANTS = {
    "all": "",
    "no-method-limit": "-XX:PerMethodTrapLimit=100",
    "no-bytecode-limit": "-XX:PerBytecodeTrapLimit=4",
    "no-limits": "-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4",
    "speculation": "-XX:+UseTypeSpeculation",
    "minimal-warm-up": "-DfullCalls=0",
    "no-warm-up": "-DskipWarmUp=true",
}
ALL_OPTIONS = "-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation"
HTTP_PORTS = {"ns1": 13533, "ns2": 13537}
SERVER_CORES, LOAD_CORES = "0-4", "5-7"
directory, load, seconds = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])


def run_launcher(*arguments):
    command = ["taskset", "-c", SERVER_CORES, "bin/qjfs", "cluster", *arguments]
    subprocess.run([*command, f"--dir={directory}"], check=True, capture_output=True)


def get_pid(node):
    return int((directory / node / "pid").read_text())


def get_state(node):
    try:
        url = f"http://127.0.0.1:{HTTP_PORTS[node]}/ready"
        return urllib.request.urlopen(url).read().decode().strip()
    except OSError:
        return None


def get_cpu_seconds(node):
    fields = Path(f"/proc/{get_pid(node)}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100


def restart_server(node, variant):
    log_file = directory / node / "server.log"
    log_file.rename(log_file.with_suffix(f".{time.time():.0f}"))
    (directory / node / "environment.properties").write_text(
        f"QJFS_OPTS={ALL_OPTIONS} {VARIANTS[variant]}"
    )
    run_launcher("start-node", node)
    while get_state(node) is None or "Ended the warm-up" not in log_file.read_text():
        time.sleep(0.2)


run_launcher("start", "--generate-scale=0.001", "--base-port=13500")
subprocess.run(["taskset", "-acp", LOAD_CORES, str(get_pid("storage"))], capture_output=True)
fault_file = directory / "faults"
bench = subprocess.Popen(
    f"taskset -c {LOAD_CORES} bin/qjfs bench observe --json --scale=0.001 --load={load}"
    f" --seconds={seconds} --client-config={directory}/client --config={directory}/qjfs.yaml"
    f" --simulator=127.0.0.1:13550 --fault-times={fault_file}".split(),
    stdout=(directory / "result.json").open("w"),
    stderr=(directory / "bench.log").open("w"),
)
while "Observing" not in (directory / "bench.log").read_text() and bench.poll() is None:
    time.sleep(0.2)
deadline = time.time() + seconds - 5
active_variant = standby_variant = "initial"
active_cores = collections.defaultdict(list)
for next_variant in itertools.cycle(sys.argv[4:] or VARIANTS):
    active = "ns1" if get_state("ns1") == "active" else "ns2"
    cpu_seconds = get_cpu_seconds(active)
    time.sleep(3)
    if time.time() > deadline or bench.poll() is not None:
        break
    active_cores[active_variant].append(round((get_cpu_seconds(active) - cpu_seconds) / 3, 2))
    with fault_file.open("a") as faults:
        print(f"{time.time():.3f} {standby_variant}", file=faults)
    os.kill(get_pid(active), signal.SIGKILL)
    time.sleep(2)
    restart_server(active, next_variant)
    active_variant, standby_variant = standby_variant, next_variant
bench.wait()
run_launcher("stop")

events = json.loads((directory / "result.json").read_text())["events"]
variants = [line.split()[1] for line in fault_file.read_text().splitlines()]
kills = list(zip(variants, (event for event in events if event["event"] == "fault")))
for variant in dict.fromkeys(variants):
    stalls = sorted(round(event["stallMs"]) for name, event in kills if name == variant)
    print(f"{variant}: stallMs={stalls}, activeCores={sorted(active_cores[variant])}")
