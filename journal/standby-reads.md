# Reads from standbys

## What a standby waits for

| Option | Result |
|---|---|
| The client's state ID, as in HDFS | Stale for changes of other clients, unless each read follows an `msync` on the active. |
| Ask the active for its commit txid | It loads the active, and no read succeeds without one. Not built. |
| The journal servers' commit txids | The model finds a stale read in 9 steps: the active acknowledges before it announces. |
| The best log end of a majority of voters (chosen) | No violation in five exhaustive searches of 61 million states in all, or in 3 million walks. |

The model also refutes a minority, recovering servers, the lowest position, a round that began before the read, and an active that
reads before it has published an announced commit.

An idle writer announced a commit at its next tick, up to 10 ms later, and a standby paced its tail requests by 2 ms. Both delays now
end while reads wait. The first needs a flag in the standby's report, so a cluster without such readers sends no further round.

## Defects found after the model had passed

| Defect | Found by |
|---|---|
| After an epoch without commits, a deposed server counted the takeover's replay as applied, and showed an old version. The model has no sequencer queue. | Simulation seed 1679. Readers now read again at once when they see an unacknowledged version. |
| An active whose clients all read from standbys is idle. A new client that passed two standbys then caused a handover, six times in 20 minutes. | The first measurement. A retried call now has a lease timeout to reach the active. |

## Hadoop's provider

From the bytecode of 3.5.0: it sends a state ID only after its first reply, which is that of an `msync` on the active. It keeps its
server until a call fails, also after that server has become the active. It rethrows a `SocketTimeoutException` without changing the
server, so it never leaves a silent machine; that was not reproduced. No server can change this, so the qjfs provider has its own router.

## Scaling

Five namespace servers and three journal servers had 2 cores each (AMD EPYC virtual machines, tunneled network; machines can differ in
speed by a factor of two). The aged site had scale 0.005. In one sample a loaded standby was 15% idle, and the tunnel
used 40% of a core. The drivers were at most 30% busy.

```sh
qjfs-bench/machines DIR bench saturation --mix reads --standby-reads --load 0.02
```

The first series was misleading. Three drivers shared the standbys that their configuration listed, and each chose its own depth.

| Standbys | Thousand reads/s |
|---|---|
| 1, with 768 connections | 15.8, 12.6, 13.9, 11.4 |
| 1, with one driver and 256 connections, 18 minutes later | 26.9, 33.0 |
| 2 | 30 |
| 3 | 50, 61 |
| 4 | 64, 69, 84 |

Four standbys were thus 2 to 7 times as fast as one, depending on the baseline, because a standby's rate depends on how many calls share
a socket write. In the second series each standby had its own driver, whose depth was fixed in the source at 1,024 calls.

| Standbys | Thousand reads/s | Source |
|---|---|---|
| 1 | 20.5, 24.3, 21.8, 16.3 | Drivers, 14 s for each standby; the first two runs overlapped |
| 2 | 43.2 | Drivers; their intervals overlapped only in part |
| 3 | 59.3, 59.5, 52.5, 58.6 | Servers' counters, consecutive intervals of 10 s |
| 4 | 85.5, 80.8 | The same |
| 4 | 91.4, 87.8 | Drivers; one was about 12 s late |

Not measured: scaling while changes run, and servers of the site's size.

## Loss of the active

The same cluster at load 0.03 (2,400 operations/s), one fault per run. The successor had often been restarted a minute earlier.

| Fault | Reads | Claim, recovery and replay, ms | Slowest read, ms | Slowest change, ms |
|---|---|---|---|---|
| SIGKILL | On the active | 35; 30; 21 | 827; 15,466; 565 | 823; 15,466; 533 |
| SIGKILL | On the standbys | 35; 21; 22 | 224; 391; 270 | 230; 379; 268 |
| SIGKILL | On the standbys, which two more drivers saturate | 30; 22 | 3,113; 938 | 3,162; 1,122 |
| SIGSTOP of all its processes | On the standbys | 36; 27 | 1,114; 1,057 | 946; 897 |

No call failed and no answer was wrong. The stall of 15 s followed a takeover of 41 ms by a server that was compiling on its 2 cores; its
cause was not isolated. The slowest read includes `renewLease` and the readers of the successor, so it is only an upper bound for those
of other standbys. A series that was meant to isolate them is void: its clients did not list the successor, which therefore handed over.
