# Scaling out: standbys and nameservices

One machine cannot answer these questions, because its servers share their cores.

1. Do `n` standbys serve `0.8 n` times the reads of one while changes run?
2. Do saturated standbys still lengthen a takeover?
3. Do four nameservices carry three times the changes of one when they share the journal and storage machines, and does one's failover stall the others?

## Conditions

Virtual machines with a tunneled network and a round trip of at least 2 ms: 2 cores for each namespace server and driver, and 4 for each
of three journal machines and for the simulators' machine. Hosts took up to half of a machine's cores, and speeds differ between machines. The aged
site had scale 0.005. Rates are from the servers' counters. Every run ended without a wrong answer or a failed call.

**The first attempt was useless.** Each driver chose its own depth from one-second probes, so equal standbys served 8,000 and 16,000 reads/s. The depth
was then fixed in the source, at 512 calls for each driver.

## 1. Reads

Each standby had its own driver (`saturation --mix reads --standby-reads`), and the drivers ended one after another, in another order in each
run. A fifth driver kept 650 changes and 1,450 reads per second on the active, which was then 10 to 30% idle.

| Standbys | Thousand reads/s | Times the mean of one |
|---|---|---|
| 1, each in turn | 12.9, 11.1, 13.1, 12.7 | 1 |
| 2 | 28.3, 26.2, 27.8, 26.8 | 2.1 to 2.3 |
| 3 | 44.5, 38.6, 42.7, 37.1 | 3.0 to 3.6 |
| 4 | 55.3, 50.1, 51.0, 53.0 | 4.0 to 4.4 |

A loaded standby was 15 to 30% idle. A read costs the journal servers only its share of a round, and they were not the limit.

## 2. Takeover

Five servers, with `observe --load 0.01`, and a SIGKILL of the active every 45 s. That load nearly fills two cores, so every backlog drains slowly.

| Slowest call with `--fast-failover`, s | Without readers | Four drivers saturate the standbys |
|---|---|---|
| The successor keeps its readers | 0.55, 0.90, 1.69 | 4.49, 4.71, 5.30 |
| It sends them to another standby | 0.92, 0.82, 3.44 | 0.83, 2.15, 1.63 |

The role changed within about 0.1 s in both cases. But the successor went on serving 7,000 to 10,000 reads/s, because no client leaves a server that answers. Now it
rejects one read on each connection that it has served as a standby, once another standby is ready. It was then left with about 1,000 reads/s, which only the active can answer.

| Option | Assessment |
|---|---|
| Reject every read that carries a state ID | Hadoop's provider sends its calls for the active with one too, and on the same connection. |
| `StandbyException` | If it hits such a call, the client fails over and visits every other server. |
| **`RetriableException`, once** | Both providers choose another standby, and a call that was meant for the active is repeated there. |
| Only while the active is overloaded | Not built. That is noticed after the backlog has formed. |

The price is that those readers may now probe the failed server, as every writer does.

**Clients with Hadoop's default settings waited 8 to 10 s in all twelve kills,** with or without readers. By reading, a standby that is not the successor holds a retried
call for 50 ms and rejects it, and Hadoop then sleeps for about 1, 2 and 4 s. With three servers that should be about 1 s. Forwarding every retried call in the
first seconds of an epoch would avoid the sleeps. It was [built later](forwarded-retries.md), with two bounds: under overload such calls feed the [loop](overload-feedback.md) that was just removed, and they
would count toward a handover.

## 3. Nameservices

Four nameservices had two machines each, and shared the journal machines and the simulators' machine. Each had its own simulator process, so these are
not shared DataNodes; `FederationTest` covers those. Each had one driver (`saturation --mix changes`), which addressed it directly, as ViewFs does.

| Thousand journaled calls/s | Run 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| All four, in the last 10 to 20 s before the first ended | 50.8 | 56.2 | 63.3 | 61.9 |
| Then one alone, another in each run | 13.6 | 16.9 | 15.1 | 14.8 |
| Times the mean of one | 3.4 | 3.7 | 4.2 | 4.1 |

The actives were 5 to 35% idle, a journal machine about 55%, and the simulators' machine 30 to 60%.

With 660 operations/s on each, the actives of three nameservices were killed in turn:

| Slowest call, ms | Kill in the first | Second | Third |
|---|---|---|---|
| First nameservice | 16,972 | 553 | 343 |
| Second | 42 | 434 | 36 |
| Third | 61 | 52 | 475 |
| Fourth | 41 | 41 | 35 |

The first row measures its driver, whose machine was 4% idle with a third of its cores stolen. Calls started up to 9 s late, and the slowest of
the run came before any fault. That takeover took 34 ms.
