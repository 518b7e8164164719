#!/usr/bin/env python3
"""Prints per-thread CPU use and JVM events around the first takeover of one benchmark scenario.

Needs perf and root. From the repository root:

    experiments/failover-trace/trace_takeover.py failover-kill --scale 0.01
"""
import collections
import datetime
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

WARMUP_SECONDS = 8
SAMPLES_PER_SECOND = 500
BUCKET_SECONDS = 0.02
BUCKET_COUNT = 20


def run_benchmark(directory):
    log_option = (
        "-Xlog:gc,class+load,deoptimization=debug"
        f":file={directory}/jvm-%p.log:timenanos,tags:filecount=0")
    benchmark = subprocess.Popen(
        ["bin/qjfs", "bench", *sys.argv[1:], f"--warmup-seconds={WARMUP_SECONDS}",
         f"--dir={directory}/cluster"],
        env={**os.environ, "QJFS_OPTS": log_option}, stderr=subprocess.PIPE, text=True)
    for line in benchmark.stderr:
        if "the load starts" in line:
            time.sleep(WARMUP_SECONDS)
            subprocess.run(
                ["perf", "record", "-qa", "-k", "CLOCK_MONOTONIC", "-F", str(SAMPLES_PER_SECOND),
                 "-o", directory / "perf.data", "sleep", "4"], check=True)


def find_promotion_seconds(directory):
    """Returns the monotonic time of the last promotion."""
    logs = "".join(path.read_text() for path in directory.glob("cluster/ns*/server.log"))
    timestamp = max(re.findall(r"(\S+)Z .*Completed Takeover", logs))
    wall_seconds = datetime.datetime.fromisoformat(timestamp + "+00:00").timestamp()
    return wall_seconds - time.time() + time.monotonic()


def print_cpu_use(directory, start_seconds):
    samples = subprocess.check_output(
        ["perf", "script", "-i", directory / "perf.data", "-F", "comm,pid,time"], text=True)
    cores = collections.defaultdict(lambda: [0.0] * BUCKET_COUNT)
    for name, pid, seconds in re.findall(r"^ *(.*?)[-#\d]* +(\d+) +([\d.]+):", samples, re.M):
        index = int((float(seconds) - start_seconds) // BUCKET_SECONDS)
        if 0 <= index < BUCKET_COUNT:
            cores[f"{pid} {name}"][index] += 1 / SAMPLES_PER_SECOND / BUCKET_SECONDS
    for name in sorted(cores, key=lambda key: -sum(cores[key]))[:25]:
        print(f"{name:24}", *(f"{value:4.1f}" for value in cores[name]))


def print_jvm_events(directory, start_seconds):
    for path in directory.glob("jvm-*.log"):
        for nanos, event in re.findall(r"^\[(\d+)ns\](.*)", path.read_text(), re.M):
            offset_seconds = int(nanos) / 1e9 - start_seconds
            if 0 <= offset_seconds < BUCKET_COUNT * BUCKET_SECONDS:
                print(f"{path.stem} {offset_seconds * 1e3:4.0f} ms {event}")


with tempfile.TemporaryDirectory() as directory_name:
    output_directory = pathlib.Path(directory_name)
    run_benchmark(output_directory)
    window_start_seconds = find_promotion_seconds(output_directory) - 2 * BUCKET_SECONDS
    print_cpu_use(output_directory, window_start_seconds)
    print_jvm_events(output_directory, window_start_seconds)
