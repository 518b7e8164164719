# Report checksums and the cost of reports

> **Superseded in part** by [sorted-reports.md](sorted-reports.md). Reports are now grouped by range before they are compared.

## Problem

The storm took 73 s. One machine encodes and applies 3.3 billion replicas twice, so 30 s on 12 free cores
allows 55 ns per replica for simulator, socket and server together. The server alone took 63-90 ns.

## Roofline

One node's rows are 14 KB apart. A loop over such addresses in a 1 GiB table, on six threads of a shared
virtual machine, in ns per row (two runs):

| Access | One report at a time | Eight reports in slot order |
|---|---|---|
| Batched loads | 20-27 | 19-22 |
| Loads, then plain stores | 26-44 | 21-25 |
| Loads, then compare-and-set | 34-51 | 30 |
| Compare-and-set alone | 66-80 | 51-53 |

Merging reports was expected to remove most of the cost by sharing TLB entries. It would gain a quarter,
needs eight reports in memory per thread, and works only for sorted reports, which the protocol does not
promise. It was not built. No design that touches every row fits the budget.

## Checksums (chosen)

Each node has a sum of keyed hashes of its index entries for each of 1,024 slot ranges. One sum per node fails
under load, because some change is always in flight. Ranges confine such a change to a thousandth of the report.

1. Hash the report and compare the sums.
2. Apply the entries of the ranges that differ, and sum what the index now holds for them.
3. Equal sums prove that the index has no further entry, so nothing was omitted. Otherwise repeat, because a
   block may have been removed meanwhile, and after three passes fall back to [marks](block-index.md).

Marks therefore stayed as they were; marks per range would have cost every reader a cache miss. A valid
pipeline target has no term in the sum, or nearly every report under load would fall back. The price is that
the scan, not the report, drops a target that never reports. The sums also cost 8 KiB per node and one cache
miss per written or removed replica.

`BlockManagerBenchmark 100000000 4000 6` on 8 cores, alternating, in ns per replica:

| Report | Before | After |
|---|---|---|
| Repeated | 63; 64; 64 | 10.0; 10.1; 10.2 |
| First | 68; 69; 70 | 57; 57; 60 |

## First reports stay slow

They must write every row. Separate loops for addresses, loads, comparisons and stores were expected to reach
35 ns and reached 57. The profile: 20 ns of cache and TLB misses, 12 of comparisons, 10 of locking and storing,
7 of decoding, 5 of hashes and counters. Java has no prefetch instruction, so misses and computation do not
overlap. Batches of 32, 64 and 1,024 gave 60, 57 and 58 ns; omitting the lock, which is unsafe, gave 49.
The default thread count rose from 8 to 12, and the threads have a low priority instead of being halved on a
warm server.

## Simulator and sockets

`report-storm --scale 0.2 --load 0.05`, with everything on 8 cores, took 15.7 s instead of 29.7 s (one run each,
including unrelated changes). A profiled run at half that scale took 9.3 s. Of the samples in report threads and storage
loops, 42% were the simulator's encoding and sending, 29% the servers' comparison and 29% their storage loops.

- Encoding takes 9 ns per replica alone. Overlapping its length lookups changed nothing there, and lowered their
  loop's share under load from about 44% to 32% of the encoder threads, which by then also sent the reports.
- Encoding once for both servers was not built: a node rarely holds both leases at the same time.
- At full size on a host that gave the machine 13.5 of its 32 cores, the storm had not ended after 250 s. The
  storage loops were saturated by incremental reports, and read 32 KiB of a report per iteration. They now read
  up to 256 KiB.

Under full site load on 32 cores, `report-storm --scale 0.25` took 16.9 s with a read p99 of 28 ms and a change
p99 of 44 ms (one run, 2 cores withheld by the host). That is no faster than the 15 s measured before on another
day, and it extrapolates to about a minute at full size. Encoding and comparing took about 30 ns per replica, but
got only 4 cores: site load and polling used nearly all the others, and the report threads now have a low
priority. A run without CPU placement, or with normal priority, would show which of them matters; neither was made.

## Incremental reports

Site load causes 80,000 calls/s, on 8,000 sockets whose state is never in a cache. In a profile at a quarter of
that load, system calls took 63% of the simulator's loops and 69% of a server's storage loop; `send` alone took
about 17 µs. Block management was 19% of the storage loop. A simulator under one core is therefore out of reach
without batching.

The simulator now reads the reply to an incremental report only before the node's next call, which saves a
wake-up. At load 0.1 with 1,000 nodes it used 0.56-0.58 cores against 0.67-0.70 in three
alternating runs; the servers did not
change. Its log is memory-mapped, which removed a system call that had taken 4% of its loops.

## 10,000 storage nodes

`bench failover-kill report-storm --scale 0.02 --storage-nodes 10000 --load 0.1`, everything on 8 cores, one
run: no wrong answer, failed call or dead node. The stall was 633 ms, of which the takeover was 28 ms. The former
active was a warm standby after 49 s. The storm took 23.5 s, and its slowest call, a `complete` during the
20,000 registrations, 2.1 s. A second kill, at scale 0.05, stalled for 775 ms, and the rejoin took 81 s.

## The storage loops were the limit

In a storm on 8 cores, 1.7 cores stayed idle, while the one storage loop was running or runnable 99% of the time and
the reports' receive queues were full. Each read of 32 KiB could send a window update.

`report-storm --scale 0.15 --load 0.1 --namespace-servers 1`, alternately. The first build also lacks unrelated
changes, and the host withheld CPU time in the third runs.

| Read size | Storage loops | Seconds | Read p99, ms |
|---|---|---|---|
| 32 KiB | 1 | 13.3; 12.1; 18.1 | 23; 59; 516 |
| 256 KiB within a large frame | 1 | 9.1; 6.3; 15.5 | 18; 7; 48 |
| The same (chosen) | 2: a quarter of the cores | 6.7; 7.6; 8.5 | 35; 40; 41 |
| The same, with 64 leases and simulator buffers | 1 | 10.8 | 55 |

More reports in flight were a wrong guess: they only lengthen each iteration of the loop. Reading large frames on
background threads would take them off the loops entirely; it was not built.

On 32 cores, one server absorbed 8.27 billion replicas of 10,000 nodes under site load in 44.6 s, or 185 million per
second, with a read p99 of 18 ms and a change p99 of 22 ms. Two other runs reached their time limit during the storm,
on a host that withheld 10 cores.
