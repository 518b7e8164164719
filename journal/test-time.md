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
