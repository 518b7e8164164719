#!/usr/bin/env python3
"""Attributes run queue waits above 0.3 ms to the threads that occupied the CPU meanwhile.

perf record -a -e sched:sched_switch -e sched:sched_waking sleep 1
perf script -F cpu,time,event,trace | run_queue_waits.py
"""
import collections
import re
import sys

MIN_WAIT_SECONDS = 0.0003
REQUEST_THREADS = "client driver journal-client journal-server journal-writer sequencer storage storage-node".split()
EVENT = re.compile(r"\[(\d+)\] +([\d.]+): +sched:sched_(\w+): (.*)")
SWITCH = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")


def get_group(name):
    return re.sub(r"/.*|[-#]?\d*$", "", name)


ready_times = {}
cpu_history = collections.defaultdict(list)
waits = collections.defaultdict(collections.Counter)
for event in filter(None, map(EVENT.search, sys.stdin)):
    cpu, now = event[1], float(event[2])
    if event[3] == "waking":
        ready_times[re.search(r" pid=(\d+)", event[4])[1]] = now
        continue
    _, previous_id, previous_state, next_name, next_id = SWITCH.search(event[4]).groups()
    if previous_state.startswith("R"):
        ready_times[previous_id] = now
    ready_time, end = ready_times.pop(next_id, now), now
    if now - ready_time > MIN_WAIT_SECONDS:
        for start, group in reversed(cpu_history[cpu]):
            waits[get_group(next_name)][group] += end - max(start, ready_time)
            end = start
            if start <= ready_time:
                break
    cpu_history[cpu].append((now, get_group(next_name)))
for group in REQUEST_THREADS:
    causes = ", ".join(f"{name} {seconds * 1e3:.0f}" for name, seconds in waits[group].most_common(8))
    print(f"{group} {waits[group].total() * 1e3:.0f} ms: {causes}")
