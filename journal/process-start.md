# The start of a process, and false failovers on 2 cores

## Problem

A restarted server with 400,000 inodes was ready after 13 to 18 s, and used 67 to 89 CPU-seconds until then. Two fault tests
failed on 2 cores. All figures are from shared virtual machines, with 8 cores unless stated. These machines obtain memory from their
host at first use, so page faults are slow.

## The lease expiry that no fault caused

`GrayFailureTest` failed in 1 of 10 runs on 2 cores, in another method than before but in the same way.

- **Wrong guess:** a command starves the TCP proxies in the test's JVM. G1 did stop that JVM for up to 270 ms, so it now uses ZGC. But in
  the failed run the pause monitor also missed the server's heartbeats, which pass through no proxy.
- The silence of 1.8 s began with the relocation phase of a collection, and no safepoint was logged.
- A sampler read the kernel stacks during another silence, of more than 0.77 s. One thread ran in `shmem_fallocate`, and the journal
  client, the watchdog thread and a third waited in it for the lock of the heap's file. ZGC was growing the heap. Relocating one
  array above 256 KiB needs a page of up to 32 MiB.

The tests started servers with `-Xms64m` to save memory. Production had `-Xms1g`, which ZGC commits before `main` runs.

| Option | Result |
|---|---|
| `-Xms` equal to the soft limit | Costs 1.2 to 1.5 s on one machine and nothing measurable on another, whose memory had been used before |
| `HeapCommitter` allocates up to the soft limit beside the start, and `-XX:-ZUncommit` keeps it | With 10,000 connections, three of six heaps still grew, by 16 to 122 MiB. |
| The same with a quarter more (chosen) | With a half more, one of six grew, by 16 MiB. A quarter is a compromise that was not measured. |

When a whole cluster starts on a new machine, the commit takes up to 15 s. A server therefore waits for it before it joins the journal.
A heap that outgrows the committed size can still stall.

## The standby that was still catching up after 120 s

`LongFailureTest.standby800000...` did not fail again in the one run that we completed on the old code. But that run and an interrupted
one had three and two failovers before the first fault. Each server had about 0.5 cores, half of which went to the optimizing compiler.
The warm-up's threads took most of the rest, and report threads have a tenth of their weight: 1% of the replicas were reported until the
warm-up timed out. The journal thread lost its lease, and a storage loop missed the progress timeout. We take the 2.3 s silence of a cold
start on 4 cores to be the same, but did not reproduce it. The fresh site was not compared, and the test keeps the aged one.

With the [warm-up on one thread](standby-warm-up.md#third-version), both runs had no false failover. The test ended 88 s after the
restart of the killed server, and about 40 s once that server copied its state from the active.

## Phases of a restart

| Phase | Before, s | Change |
|---|---|---|
| JVM, with the heap | 0.1 to 1.5 | See above |
| Command line | 0.25 | Only the selected command's classes are loaded. |
| Configuration (5,500 users), then logging | 0.55 + 0.15 | In parallel |
| Watchdog | 0.15 | |
| TLS identity and admin port | 0.5 | TLS and JSON are initialized in parallel. One helper method had loaded and verified Bouncy Castle's jars. |
| Load | 1.3 | |
| Service: Netty, BoringSSL, request classes | 0.9 | Loaded during the load, mostly by the warm-up |
| Storage nodes' next heartbeat | Up to 3 | The storage port listens during the load, and the kernel queues their calls. |
| Warm-up | 11 | It runs beside all of the above. |

Two defects appeared with the overlap. The socket that probes a port listened, and a watchdog process that was starting kept it open, so
that the real bind failed. And the ports opened before the pipeline had its journal client.

A node whose queued call times out sends it again on a new connection. The old copy could be applied after newer reports, so a listener
drops the queued connections that their peer has closed.

| Archive, one run each, before these changes | Service started, s | Ready, s | Decision |
|---|---|---|---|
| None | 4.2 | 15.3 | Kept |
| Ahead-of-time cache with method profiles | 4.0 | 16.3 | [Rejected](../experiments/warm-up/README.md). We did not find out why it gains so little. |
| Class data sharing | 3.3 | 14.6 | Rejected then: it needs a training run after each build and each update of the JDK. [Adopted later](#the-class-data-archive). |

## Results

Commit 988b1ed and the new code alternately, on an idle cluster with `--generate-scale 0.001`, in seconds:

| Figure | Before | After |
|---|---|---|
| From the start of a killed active's process until it is ready | 12.9; 14.5; 13.6 | 4.8; 5.5; 4.4 |
| Its CPU time until then | 67; 70; 68 | 24; 26; 22 |
| `admin status` | 2.6; 2.9; 2.3 | 1.4; 1.5; 1.4 |
| `admin failover` | 2.1; 2.1; 1.8 | 1.6; 1.6; 1.3 |
| `cluster status` | 1.2; 1.6; 1.0 | 0.9; 1.0; 0.8 |
| `cluster start-node`; `cluster stop` | 1.1 to 1.2; 1.4 to 1.5 | The same |
| `cluster start`, with generation | 19.1; 18.6; 16.2 | **21.5; 20.8; 20.7** |
| `demo` | 80 | 50; 49 |

`cluster start` became slower. We attribute that to the two warm-ups and to touching 3 GiB of heaps, which both came later before; we
did not isolate it. Under the demo's load, on the same 8 cores, the return takes 10 s instead of 35, including `start-node`.

## The class data archive

Once the load is short, the start and the warm-up are the whole return. The objection to an archive was its training run, so the first real
start is now that run: the launcher has the JVM list its classes, and dumps them 20 s later at low priority, which takes 7 CPU-seconds.

- The file's name holds a checksum of the sizes and times of the jars and the JDK. Comparing modification times would miss a JDK whose
  package is older than the archive.
- `-XX:+AutoCreateSharedArchive` writes only at a normal exit, so the first kill after an upgrade would find no archive.
- The JVM verifies the archive's checksums, and starts without a damaged one. That file stays until it is deleted or the build changes.

Alternately, on 4 cores of a busy shared machine. The first two rows are a server with an empty namespace; the others are the
[probe](../experiments/warm-up/README.md#probe).

| Figure | No archive | Class data | Ahead-of-time cache with profiles |
|---|---|---|---|
| Until the admin port is open, s | 3.1; 3.4; 3.5; 3.1 | 2.8; 2.3; 2.5; 2.7 | |
| CPU-seconds until then | 10.7; 11.1; 11.1; 10.2 | 8.9; 7.0; 7.9; 8.3 | |
| First warm-up call, s | 1.9; 1.8; 1.9 | 0.9; 0.7; 0.8 | 1.0; 1.1; 1.2 |
| End of the warm-up, s | 11.1; 10.4; 10.6 | 8.6; 8.9; 10.0 | 9.7; 9.8; 10.9 |

An earlier series on an overloaded machine spread from 3.6 to 9.0 s without the archive, and up to 5.4 s with it. The profiles gain nothing,
probably because they save no compilation.

What remains is the optimizing compiler's 15 CPU-seconds, and about 4 s in which the warm-up's thread makes its first 20,000 calls in
unoptimized code. Only a spare JVM that is already warm would avoid both; it was not built.
