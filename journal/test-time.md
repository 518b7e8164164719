# The duration of CI

One `mvn verify` took 955 s on 8 cores. The work is CPU-bound: linters, unit tests and contract suites take
about 730 CPU-seconds, and the system tests several thousand. All figures are single runs on shared 8-core
virtual machines.

| Start of one cluster | User CPU time | Decision |
|---|---|---|
| Production options | 30 s | Kept for the servers of the fault tests, where the optimizing compiler exposes races |
| Class data sharing | 22 s | Rejected: it needs a training run after each build. |
| No optimizing compiler | 15 s | Used for all other processes of the system tests |

Compilation thresholds 20 times higher, with four test classes at once, did not help.

`.ci/run` now runs the system tests beside everything else. That took 872 s at first, because the second run
starved: Linux divides CPU time by session, and every server has its own. With its own session and two
threads, and no other load on the machine, the whole took 665 s.

ZGC commits the initial heaps, 3.25 GiB per cluster, which contributed to an out-of-memory kill. Test clusters
now start with 64 MiB.

## After the tests with Apache DataNodes, Kerberos and operator commands

They raised a run to 1,308 s on 8 cores, so class data sharing came back, for the system tests only: `ClassArchiveWriter`
trains it on one small cluster. Starting, using and stopping a cluster on 4 cores took 42 instead of 64 CPU-seconds, and 53
instead of 68 with three DataNodes (one run each). Writing the archive took 19 s.

A newly started idle cluster also used 0.6 cores. Readiness reports are therefore sent every 150 ms instead of every 50; the
gain was not measured alone.

At commit b891292, `.ci/run` takes 1,334 s on 8 cores, which exceeds the aim of 20 minutes. Eight parts, each on 2 cores, took 77
minutes together; seven of them wrote their own archive.

## After the changes to the process start

At commit 988b1ed, `.ci/run` took 1,122 s on 8 cores, which were fully busy for 14 of its minutes. Of about 8,000 CPU-seconds,
namespace servers used 2,540, journal servers 1,640, javac 640, the system tests' own JVMs 490 and the simulation 430.
So we [shortened the servers' start](process-start.md), and javac runs without the optimizing compiler. Neither was measured alone in CI.

On 2 cores, the system tests took 61 minutes in three parts, each with its own build and archive.

Two tests once failed to bind any port. The 4,000 simulated nodes of `LongFailureTest` reconnect to a frozen standby, and the machine
had 16,384 ephemeral ports. Those nodes now connect from their own loopback addresses; a probe then bound a port every second throughout.

No complete run on 8 cores was timed after these changes. On the host of the 1,122 s, the system tests alone took 7.8 minutes, with two
failures. On a host where unchanged unit tests took about twice as long, about half of the system tests had run after 17 minutes.

## Upgrades and external clients

`mvn verify` omitted the rolling upgrade, the comparison with HDFS and the external clients, although the README said "all tests".
All run now, and `.ci/run` fails if a missing program skips a test. The rolling upgrades run in the second checkout, which ended first.
The earlier releases are built from an archive of their sources (0.7 MB), because a checkout may have no Git history.

## 32 cores

At release 0.3.0, `.ci/run` failed on 32 cores after 886 s, at a load average of 160. Both the number of forks and every thread pool of
every JVM grew with the cores, and two heaps were exhausted.

- **Checkpoint threads.** Each of 32 loading threads held a chunk of 5 MB in a heap of 256 MiB. `HeapBudget` now gives the readers and
  the writers of chunks an eighth of the heap. `ClientLimitsTest` tells its servers that they have 64 processors, so it fails without the
  budget on any machine; it did on 4 cores.
- **The simulation** runs one seed per 256 MiB of heap. That only hid a leak, which returned later with four threads: the seeds occupy the
  common pool, whose queues retained each finished `ParallelTask` and with it the seed's cluster. A started task now drops its references.
- **Pools.** Test JVMs and clusters get `-XX:ActiveProcessorCount=4`.

| Attempt, on a shared virtual machine | Result |
|---|---|
| Both checkouts on all cores, the second with 2 or 4 Maven threads | The second had reached module 13 of 18 after 17 minutes, and 12 of 21 after 8. Its one session competes with about 60 servers. |
| A quarter of the CPUs for the second checkout, nine forks on the rest | **693 s** and **634 s** in the two passing runs; 786 s in a failing one beside other work. |
| One session for all servers | Not tried again: their low-priority threads would starve. |

That run used 11,500 CPU-seconds: namespace servers 4,280, journal servers 2,830 and test JVMs 2,250. The load average was still 60 to 90,
because a starting JVM runs many threads at once. Half of that CPU time is 96 minutes, so the aim of 90 minutes on 2 cores is doubtful; it was
not timed. `ReleasedDataTest` is the longest class, with 527 s of the system tests' 4,480.

The system tests' own JVMs use ZGC, which committed their default initial heap of 2 GiB each. Several concurrent runs exhausted 125 GiB that way.

Runs at load averages of 100 to 200 found these dependencies on the machine:

| Failure | Cause | Change |
|---|---|---|
| `ReleasedDataTest`: "is a standby" | A stall exceeded the lease of 400 ms, and the test was pinned to one server. | `TestClusters` sets 5 s where the lease is not the subject. |
| `RunbookTest`: "Cannot wipe a running node" | PIDs wrap at 32,768, and a thread of another process had the node's. | The harness compares the start time. |
| `RpcLimitsTest`: a reset | A port has several accept queues, so a flood arrived after the user's connection. | The test waits until the flood is accepted. |
| `SecondKillTest`: a copy from the active | The standby answered over 200 ms after the active. | The server waits for every status request. |
| `FaultScenariosTest`: no expiry in the log of jn1 | Probably the claim preceded that server's next tick, which logs the expiry. | Any journal server's log may have it. |
| `PlacementTest`: the nearer replica was listed last | Not proven: probably the zones did not apply yet, so soon after the start. Our first guess, that unreported replicas come last, is wrong. | The test waits until 30 consecutive reads have the order. |

Two assertions on duration remained. `LongFailureTest` now blocks a journal server's syncs altogether, so a change that waits for it never ends, and
`LoadCostTest` counts hash collisions.

## An attempt to cut a third

The CPU time of a server's start is spread thinly: of a journal server's 5 s, the first compiler takes 1.1, the main thread 0.9, answers to
status requests 0.9 and ZGC 0.7. One start of five servers each, on 3 busy cores, in CPU-seconds:

| Option | Journal server | Namespace server | Decision |
|---|---|---|---|
| Class data archive, no optimizing compiler | 5.0 | 8.1 to 8.8 | The baseline |
| `-XX:+AOTClassLinking` | 5.4 | 8.6 | Rejected. `cluster status` became a third slower with such an archive. |
| The same with the serial collector and archived objects | 3.8 | 7.4 | Rejected: its pauses would end leases, and production uses ZGC. |
| No relocation of the archive, no verification, a lease of 5 s | 4.6 | 7.9 | Not worth the diagnostic options |
| Compilation thresholds six times higher | 5.2 | 9.7 | Rejected |
| `-Xms160m` and three other collector options | 4.5 | 8.3 | `-Xms` was adopted. |

So we start fewer processes. Tests whose subject is not the journal have one journal server, a release's data is checked on one cluster instead of
two, and clusters are probed every 250 ms instead of 50. The named fault tests optimize only the classes that share memory without locks.

| Sampled from /proc, on 32 cores beside other work, one run each | Before | After, with new tests of other features |
|---|---|---|
| All processes, CPU-seconds | 14,600 | 13,500 |
| Journal servers: processes; CPU-seconds | 336; 3,400 | 275; 2,590 |
| Namespace servers: processes; CPU-seconds | 338; 5,870 | 338; 5,430 |
| `SelfHealingTest`'s cluster | 920 | 680 |
| `ReleasedDataTest`, the longest class before, s | 630 | 166, and `ReleasedBackupTest` |

**The third was missed.** The first figure is 11,500 on a quiet machine, so load inflates both. The ten busiest clusters take a quarter of the total, under
workloads that send as fast as they can, and about 600 server starts take over another quarter. Less of either would weaken tests. The run on 2 cores is still untimed.

## With snapshots and erasure coding

Runs on 32 cores shared with other work took 899 s before both features, 1,144 s with the block groups, and 1,385 s with both, at load averages of 70 to 180. During a fourth, the host took
37 to 54% of the CPU time in two samples. No run had a quiet machine. `qjfs-blocks` alone took 506 s in the third, on the quarter of the cores that the module tests have.

## On a third of the CPU

One run had 7 to 13 of its 24 cores, because the host took 30 to 40% and other work ran beside it. Five of 273 system tests failed.

| Failure | Cause | Change |
|---|---|---|
| `SecondKillTest` | [A product bug](bugs/copy-source-timeout.md) | Fixed |
| `GrayFailureTest`, `HdfsRegressionTest`, `SelfHealingTest` | Their workloads made 12 to 22 changes per second, and they waited 120 s for thousands. | The timeout runs from the last progress. |
| `FaultScenariosTest`: a `close` failed | Its cluster had 2 cores for an open-loop load, and calls took up to 19 s. | None: the load is the test's subject. Seven classes run at once instead of nine. |
