#!/usr/bin/env python3
"""Usage: thread_delays.py SECONDS [ROW_COUNT]

Prints, for each group of qjfs threads, the cores used, the cores' worth of time spent waiting in
a run queue, and the context switches per second.
"""
import collections
import glob
import re
import sys
import time


def read_counters():
    counters = {}
    for process in glob.glob("/proc/[0-9]*"):
        try:
            arguments = open(process + "/cmdline").read().split("\0")
            if "-jar" not in arguments:
                continue
            name = arguments[arguments.index("-jar") + 2]
            if "--id" in arguments:
                name = arguments[arguments.index("--id") + 1]
            for task in glob.glob(process + "/task/*"):
                group = re.sub(r"[-#]?\d+$", "", open(task + "/comm").read().strip())
                values = [int(value) for value in open(task + "/schedstat").read().split()]
                counters[task] = (name + "/" + group, values)
        except OSError:
            continue
    return counters


def read_cpu_ticks():
    return [int(value) for value in open("/proc/stat").readline().split()[1:9]]


seconds = float(sys.argv[1])
start_counters, start_ticks = read_counters(), read_cpu_ticks()
time.sleep(seconds)
end_counters, end_ticks = read_counters(), read_cpu_ticks()
totals = collections.defaultdict(lambda: [0, 0, 0])
for task, (group, values) in end_counters.items():
    for index in range(3):
        totals[group][index] += (values[index] - start_counters.get(task, ("", [0] * 3))[1][index]) / seconds
labels = "user nice system idle iowait irq softirq steal".split()
print(*(f"{label}={(end - start) / 100 / seconds:.1f}" for label, start, end in zip(labels, start_ticks, end_ticks)))
rows = sorted(totals.items(), key=lambda row: -row[1][0] - row[1][1])
for group, (running, waiting, switches) in sorted(rows[: int(sys.argv[2]) if len(sys.argv) > 2 else 40]):
    print(f"{group} {running / 1e9:.2f} {waiting / 1e9:.2f} {switches:.0f}")
