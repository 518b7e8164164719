# Fewer hand-offs on the request path

**Problem.** At site load on 32 cores the active [used 9.5 cores](aged-site-baseline.md), or 137 µs per operation, several times
its cost at saturation. It had 22 event loops, each with a thread that slept between calls.

All figures are from 8-core AMD EPYC virtual machines on busy hosts, with the aged site at scale 0.002 and 400 storage nodes.
**The same code changed its latency by a factor of three within a minute**, without steal time. Such a machine carries about a
quarter of the site's load, so none of this was measured at site load or on 32 cores.

## Roofline

`experiments/request-path/primitive_costs.c` on three machines, in µs:

| Primitive | Cost |
|---|---|
| Dependent load in 1 GiB | 0.24; 0.34; 0.47 |
| Empty `epoll_wait` | 0.16; 0.20; 0.22 |
| TCP write and read of 300 bytes, one of 5,000 loopback connections | 10.5; 13.7; 18.0 |
| The same with a wake-up and a sleep: CPU time of one side | 33; 38; 41 |
| That round trip | 85; 97; 102 |

- A wake-up costs twice as much as the message that causes it. A read had four in the active, and a change six.
- Entering the kernel is 2% of a message's cost, so io_uring was not built.
- A read needs one write and read, and about 20 dependent loads: 15 to 27 µs. Two round trips make its latency at least 0.2 ms.
  A change adds a sync and the journal server's disk thread.
- A site operation is 1.26 client calls and about 0.58 incremental reports. Their TCP work alone is 19 to 33 µs, or
  1.3 to 2.3 cores at site load. The target of 3 cores leaves room for almost no wake-up.

## Options

| Option | Assessment |
|---|---|
| [CPU placement and polling](../experiments/cpu-placement/README.md) | Removed on the earlier evidence; not measured again. |
| Fewer loops | They would not carry ten times the load, or a takeover's reconnections. |
| Move connections among loops by load | Not built. Quotas, budgets and forwarding channels belong to a loop. |
| Confirm rounds on each loop; the sequencer on the journal's thread | Not built. The first multiplies packets, and the second puts replay before the lease. |
| **Loops without threads of their own** (`EventLoopPool`) | Chosen. It removes all these hand-offs, and no state machine changes. |

## The pool against a thread per loop

With the loop counts of 32 cores (12 client, 8 storage), the active on 3 cores of its own, at 17,000 operations/s. The two
servers of one cluster differed, and took turns through handovers. Here and in the variants below, the stock clients sent 30
operations/s instead of 960, which would have taken a core.

| | Pool | Thread per loop |
|---|---|---|
| CPU per operation, µs | 125; 118; 116; 116 | 144; 141; 139; 138 |
| Context switches per operation, one sample | 0.27 | 2.6 |
| Read p50, ms | 1.6; 2.3; 1.6; 2.5 | 2.4; 1.8; 1.9; 1.3 |
| Read p99, ms | 10; 21; 8.7; 17 | 21; 17; 13; 11 |
| Saturation, one run, operations/s | 75,000 | 59,000 |

The pool's cost grows slowly with the load: on one machine 1.7 cores at 10,000 operations/s, 2.0 at 17,000 and 2.4 at 27,000.

With the defaults of 8 cores (3 client and 2 storage loops), all cores shared, `--load 0.1`, and a fixed queue delay of 0.3 ms:

| | Pool | Thread per loop |
|---|---|---|
| `steady`: CPU per operation, µs | 211; 220; 241 | 248; 248; 246 |
| System calls per operation | 10.0; 11.0; 11.5 | 10.6; 11.1; 12.1 |
| Context switches per operation | 0.9; 1.0; 1.1 | 2.5; 2.6; 3.0 |
| Read p50, ms | 2.9; 2.4; 2.0 | 1.9; 1.5; 1.2 |
| Read p99, ms | 10.6; 7.7; 6.5 | 10.0; 5.8; 5.2 |
| The simulator's cores | 0.49; 0.49; 0.48 | 0.60; 0.59; 0.56 |
| `slow-journal`: p99 ratio | 1.23; 1.10; 0.89 | 1.29; 0.97; 0.84 |

That median was too high, so the delay is now 0.1 ms for each available worker. With that rule, taking turns in one cluster:

| `saturation`, µs per operation | Pool | Thread per loop |
|---|---|---|
| At a read p50 near 20 ms | 28.4; 26.7; 27.1 | 28.3; 25.4; 25.3 |
| At a read p50 near 60 ms | 21.0; 22.0; 23.0 | 20.5; 21.0; 18.8 |

**So with few loops the pool costs 4 to 9% at saturation**, where nothing sleeps anyway. The monitor thread is 1.6%. The rest may be
loops that move between cores; that was not isolated. We accept it for the gain at real rates and with many loops.

## Variants without a clear gain

Separate runs could not resolve these. Variants then alternated every 200 ms in one cluster, at 14,000 operations/s, three times 30 s.

| Variant | The active's cores | Read p50, ms |
|---|---|---|
| Queue delay 0.3 ms | 1.73; 1.44; 1.49 | 1.11; 0.88; 0.91 |
| Queue delay 0.1 ms | 1.70; 1.63; 1.73 | 0.83; 0.70; 0.82 |
| The journal's loop goes first | 1.75; 1.69; 1.68 | 0.94; 0.80; 0.87 |
| Appends travel with rounds | 1.55; 1.47; 1.56 | 1.04; 0.90\*; 1.18\* |
| Rounds go to a majority only | 1.59; 1.42; 1.43 | 1.43\*; 1.00; 0.99 |
| One round for all requests of a turn | 1.69; 1.59; 1.49 | 1.29\*; 1.17\*; 0.83 |
| Rounds overlap after 2 ms, not 0.5 | 1.59; 1.48; 1.51 | 1.09; 0.94; 0.96 |

\* Includes the reads of the verification.

Journal messages are 18% of the active's time at this load, so we had expected more from the two
[patches](../experiments/request-path/README.md). They may gain at site load. Also within the spread: 3 loops instead of 20 in
the pool, waking by predicted turn length, the default JIT options, and Shenandoah on huge pages. Limiting backlog wake-ups to 2
workers on 3 cores lowered read p99 in 10 of 12 pairs, together with two smaller changes, and was kept.

## At saturation

- **ACLs.** A path check decoded the same inherited ACL at every level. A cache lowered allocation from 6,304-6,446 to
  3,738-3,797 bytes per operation (four runs each). CPU time stayed within the spread: 28 to 40 µs against 29 to 39.
- **Path hints** ended at the first restricted directory, so the rest of the path was searched twice. That code was 7% of a
  profile, checks included. Hints now cover the whole path; the gain was not measured alone.
- **The audit log** took 270,000 entries/s without a drop in six runs of `AuditLogBenchmark`, at 0.8 to 1.1 µs of its writer each. In a
  cluster, half of the writer's time was new page cache. Dropping synced pages gained nothing in the benchmark.
- The rest of the profile is flat. Socket writes are 20%, and no Java method exceeds 3.1%.

## Safepoints

On 2 cores beside 12 busy processes, a safepoint waited for three background threads (`SafepointDelay.java`, median / maximum in ms):

| Nice | Runs |
|---|---|
| 10 | 180 / 220; 172 / 222; 177 / 241 |
| 5 | 50 / 76; 48 / 88 |
| 3 | 34 / 53; 35 / 53 |

The lease lasts 400 ms. On 8 cores, two starting servers needed 153 and 177 ms to reach a safepoint, possibly for the same
reason. Machines with up to 8 cores now use 5.

## Missed targets

| Target | Measured | Cause |
|---|---|---|
| Read and change p99 of 1 and 2 ms | At 10,000 operations/s, 0.9 to 2.3 and 1.4 to 2.4 ms in one quiet half minute; otherwise 2 to 10 and more | The host: the code was the same. |
| 10 µs per operation | 21 to 28 µs in the best series | TCP, and a flat remainder |
| Hold 60% of saturation | 11%, 19%, 4% and 23% for 10 s; with a thread per loop 9%, 13% and 17% | Saturation needs batches of more than 10 ms: 256 concurrent operations reach 35 to 51% of it, at a p99 of 15 ms or more. |
| A fifth of HDFS's CPU with stock clients, and its median | See below | Each reply wakes a client thread, and a read needs a second round trip. |

`qjfs bench stock-clients --mix reads,site --empty-files --generate-namespace --scale 0.001`, six periods each in three alternating
clusters, with the queue delay of 0.3 ms and without the ACL cache:

| | qjfs | Tuned HDFS |
|---|---|---|
| Reads: µs of the active per operation | 78 to 94 | 72 to 104 |
| Reads: p50, ms | 1.7 to 2.0 | 0.72 to 0.98 |
| Mix: µs per operation | 115 to 149 | 172 to 222 |
| Mix: read / change p50, ms | 2.2 to 2.8 / 3.0 to 3.9 | 1.4 to 2.0 / 5.8 to 7.9 |

With both later changes, three periods of reads alone took 87, 65 and 72 µs, at a p50 of 1.3 to 1.7 ms. In their profile, waking
and switching threads is 35%, mostly for clients and journal servers on the same machine, and executing the reads 21%.
A fifth of HDFS's read is 14 to 21 µs, which is about the roofline of a read without its confirm round or any wake-up.
