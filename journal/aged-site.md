# The aged site

**Problem.** A profile of release 0.2.0 showed that the generated site took the server's fastest path everywhere. Its IDs
were dense, every block had replication 3 and the first stamp, names had one shape, everything was world-readable, and
reports were sorted. The [model](site-model.md) had to stay a pure function, and the fresh site had to stay as it was,
so that earlier commits can be compared. A test holds a fingerprint that the old model computed.

## What six years leave

At 13,450 allocations per second, a table of 1.1 billion blocks with 1 slot in 32 free takes 44 minutes per lap, or
72,000 laps in all. We assume that old data is deleted too, so that free slots are spread evenly. On a site that
only grows they would gather at the end of the table, which is cheaper. Both are calculated, not simulated. A file's
time, inode ID and lap agree, because the store may rely on that at a real site.

## Listing one node's replicas

| Option | ns per encoded replica |
|---|---|
| Keep the fresh site's rows, with a second placement for more than three replicas; hash each file's time | 52 to 59 (busy machine) |
| Random positions for one period, listed by position and storage, and rotated in each period (chosen) | 18 to 21 (same machine) |
| The same, with the usual stamp written together with the length | No gain above the noise |
| Sort by a DataNode's hash bucket | Not built for generated replicas |

The first option was expected to take 15 ns. It had no hot spot: a random load from a 3 MB table, four hashes and two
divisions for each replica. The second needs 24 MB of tables, reads them sequentially, and is also less code.

A DataNode's bucket is the low bits of the slot XOR the lap, so with unrelated laps its order is random. Ours
stays within 134 MB of the server's table for about 20 replicas, and those runs ascend. A server must not be tuned to that.

## Who may read

The driver draws an operation and a connection independently. Routing operations to members of small groups would fail
with 32 stock clients, and drawing paths for each user would make restricted projects rarely read. So all users are in
all four study groups. The server still evaluates each mode and ACL, but the load contains no denied call.

## Measurements

Alternating runs on a 4-core AMD EPYC virtual machine with a noisy host.

| Figure | Release 0.2.0 | Fresh | Aged |
|---|---|---|---|
| `FullReportBenchmark` at scale 1, ns per replica | 7.6; 7.8; 13.3 | 10.8; 11.3; 11.1 | 14.9; 17.0; 26.8 |
| Report bytes per replica | | 12.8 | 14.6 |
| `generate-namespace --scale 0.05`, s | 5.7; 4.8; 3.8 | 5.8; 4.4; 3.8 | 8.1; 6.1; 5.5 |
| Its checkpoint, bytes per inode | 34.8 | 34.8 | 62.9 |
| Store at scale 0.01; 0.1, bytes per inode | | 37.9; 37.9 | 64.3; 68.0 |
| Block index at scale 0.01, bytes per block | | 10.7 | 14.4 |
| Summary of the root at scale 0.01 under load, ms, one run | | 20 (superuser) | 1,621 (its owner) |

The fresh site's reports cost the simulator about 3 ns more per replica than before, because one encoder now serves both sites.

## What went wrong

- The checks first took the ACL flag from the permission field. The stock client drops that bit, so they now use the flags.
- With the users' groups in every HDFS process's configuration, no failover finished. A ZKFC passes its properties to the
  fencing command as environment variables, which Linux limits to 128 KiB each.
- The first run in which a false failover counted as a failure found one, in `cold-start` on the fresh site: the first
  active replayed for 2.3 s and was then fenced by the other server.

## The benchmark's own tails

| Cause | Change | Sites |
|---|---|---|
| A huge file's excess blocks went to the next files | Each file has the same probability of one more block | Aged only, because it changes the work |
| The simulator's heap grew under load | The benchmark sizes and pretouches it | Both |
| The driver and the simulator reserved CPUs and paused the servers' placement | They take no part in placement | Both |
| A late failure halved the searched rate | Up to three bisection steps | Both |

Their effect on latency was not measured. Placement needs 16 cores, and without it the driver's own delay may rise.
