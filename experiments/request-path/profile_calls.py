#!/usr/bin/env python3
"""Run `qjfs bench ARGUMENTS`, and profile the scenarios whose indexes are in --profile with perf.

Prints, for each process, its cores by thread, system calls per second and inclusive CPU time by function.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "qjfs"
SAMPLE_HZ = 499
SAMPLE_SECONDS = 4
ROLES = ["namespace-server", "journal-server", "storage-sim", "bench"]
SYSCALLS = "read write writev recvfrom sendto futex epoll_wait epoll_pwait2 epoll_ctl fdatasync pwrite64".split()
FIGURES = [
    "rate operationsPerSecond", "cpu activeCpuMicrosPerOperation", "p50 readP50Ms changeP50Ms",
    "p99 readP99Ms changeP99Ms", "max stallMs", "active activeCores activeKernelCores activeRunQueueCores gc",
    "others standbyCores journalCores storageCores driverCores", "steal stealCores",
    "alloc activeAllocatedBytesPerOperation", "bad wrongAnswers failedCalls droppedAuditEntries",
    "stall takeoverStallMs rejoinStallMs", "warm warmSeconds", "lag maximumStandbyLagMs", "ERROR error",
]


def find_processes(session_id: int, directory: str) -> dict[int, str]:
    roles = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = path.read_text().split("\0")
            # The watchdog's child processes have the command line of their server, and one thread.
            if len(os.listdir(path.parent / "task")) == 1:
                continue
        except OSError:
            continue
        if "-jar" in words and (any(directory in word for word in words) or int(path.parent.name) == session_id):
            role = words[words.index("-jar") + 2]
            if role in ROLES:
                roles[int(path.parent.name)] = role
    return roles


def shorten_symbol(symbol: str) -> str:
    name = re.sub(r"\(.*", "", symbol).split(" ")[-1]
    return ".".join(name.split(".")[-2:])[-44:]


def format_top(counter: Counter[str], count: int, divisor: float) -> str:
    return " ".join(f"{name}={value / divisor:.1f}" for name, value in counter.most_common(count))


def count_events(data: str) -> dict[int, Counter[str]]:
    script = subprocess.run(["perf", "script", "-i", data, "-F", "pid,event"],
                            capture_output=True, text=True, check=False).stdout
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    for pid, event in map(str.split, script.splitlines()):
        counts[int(pid)][event.split(":")[1].removeprefix("sys_enter_")] += 1
    return counts


def profile_processes(roles: dict[int, str], directory: str, symbol_count: int) -> None:
    data = f"{directory}/perf.data"
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    record = ["perf", "record", "-q", "--no-buildid", "--no-buildid-cache", "--no-bpf-event", "-C", cores]
    jcmd = Path(f"/proc/{min(roles)}/exe").resolve().with_name("jcmd")
    subprocess.run([*record, "-g", "-F", str(SAMPLE_HZ), "-o", data, "sleep", str(SAMPLE_SECONDS)], check=False)
    events = [f"syscalls:sys_enter_{name}" for name in SYSCALLS] + ["sched:sched_wakeup", "net:netif_rx"]
    subprocess.run([*record, "-o", f"{data}.events", "-e", ",".join(events), "sleep", "1"],
                   capture_output=True, check=False)
    for process in [subprocess.Popen([jcmd, str(pid), "Compiler.perfmap"], stdout=subprocess.DEVNULL) for pid in roles]:
        process.wait()
    script = subprocess.run(["perf", "script", "-i", data, "--no-inline", "--pid", ",".join(map(str, roles)),
                             "-F", "comm,pid,ip,sym"],
                            capture_output=True, text=True, errors="replace", check=False).stdout
    syscalls = count_events(f"{data}.events")
    threads: dict[int, Counter[str]] = defaultdict(Counter)
    inclusive: dict[int, Counter[str]] = defaultdict(Counter)
    exclusive: dict[int, Counter[str]] = defaultdict(Counter)
    for sample in script.strip().split("\n\n"):
        header, *frames = sample.split("\n")
        *name, pid_text = header.split()
        stack = [(frame.split(None, 1) + ["?"])[:2] for frame in frames if frame.strip()]
        if not stack:
            continue
        pid = int(pid_text)
        threads[pid][re.sub(r"[-#]?\d+", "", "_".join(name))] += 1
        exclusive[pid][shorten_symbol(stack[0][1])] += 1
        inclusive[pid].update({shorten_symbol(symbol) for address, symbol in stack
                               if ("qjfs" in symbol and "$$Lambda" not in symbol)
                               or re.match(r"__x64_sys|try_to_wake_up|schedule$|asm_", symbol)})
    divisor = SAMPLE_HZ * SAMPLE_SECONDS
    printed_roles: Counter[str] = Counter()
    for pid in sorted(threads.keys() & roles.keys(), key=lambda pid: -threads[pid].total()):
        printed_roles[roles[pid]] += 1
        print(f"## {roles[pid]} {threads[pid].total() / divisor:.2f}: {format_top(threads[pid], 7, divisor / 100)}")
        print("thousands/s:", format_top(syscalls[pid], 9, 1000))
        is_first = printed_roles[roles[pid]] == 1
        if is_first or roles[pid] == ROLES[0]:
            count = symbol_count if is_first and roles[pid] == ROLES[0] else symbol_count // 4
            print("inclusive, % of a core:", format_top(inclusive[pid], count, divisor / 100))
            print("self:", format_top(exclusive[pid], count // 4, divisor / 100), flush=True)


def format_result(result: dict[str, Any]) -> str:
    result |= {"gc": round(sum(cores for name, cores in result.get("activeThreadCores", {}).items()
                               if name.startswith("ZWorker")), 2)}
    words = [result["scenario"]]
    for label, *names in map(str.split, FIGURES):
        if result.keys() & names:
            words += [label, "/".join(str(result.get(name, "-"))[:200] for name in names)]
    return " ".join(words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", default="", help="INDEX:DELAY_SECONDS,... counted from the start of the load")
    parser.add_argument("--symbols", type=int, default=100)
    parser.add_argument("--variants", default="", help="switches of tuning.patch for each scenario, separated by ;")
    arguments, bench_arguments = parser.parse_known_args()
    delays = {int(item.split(":")[0]): float(item.split(":")[1]) for item in arguments.profile.split(",") if item}
    variants = arguments.variants.split(";")
    options = os.environ.get("QJFS_OPTS", "") + (" -XX:+PreserveFramePointer" if delays else "")
    with tempfile.TemporaryDirectory(prefix="qjfs-profile") as directory:
        process = subprocess.Popen([LAUNCHER, "bench", *bench_arguments, "--json", "--dir", f"{directory}/cluster"],
                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                                   env=os.environ | {"QJFS_OPTS": options, "QJFS_TUNING": f"{directory}/tuning"})
        assert process.stdout
        scenario_index = 0

        def run_profile(delay_seconds: float) -> None:
            time.sleep(delay_seconds)
            profile_processes(find_processes(process.pid, directory), directory, arguments.symbols)

        profiles = []
        for line in process.stdout:
            if line.startswith('{"scenario"'):
                print(format_result(json.loads(line)), flush=True)
            elif line.endswith("the load starts\n"):
                if scenario_index < len(variants):
                    Path(directory, "tuning").write_text(variants[scenario_index])
                    print(f"[{variants[scenario_index]}]", end=" ")
                if scenario_index in delays:
                    profiles.append(threading.Thread(target=run_profile, args=[delays[scenario_index]]))
                    profiles[-1].start()
                scenario_index += 1
            elif re.search(r"operations/s|Wrong|Failed|fail|stops|qjfs:|^\| ", line):
                print(" ".join(line.split())[:200], flush=True)
        for profile in profiles:
            profile.join()


if __name__ == "__main__":
    main()
