# First faults of the aged site on separate machines

One run at commit 6838d10, to see whether the watchdog and the handovers work where nothing shares a machine. It is small, and
each fault occurred once or twice, so it settles no target.

Seven virtual machines with a 2 ms round trip: 8 cores for each namespace server and the driver, 4 for the simulator and 2 for
each journal server. The aged site had scale 0.02 (8 million inodes, 80 storage nodes) and load 0.1 (7,250 operations/s, about
1,200 connections).

```sh
qjfs-bench/machines DIR bench observe --seconds 480 --load 0.1 --json --fault-times FILE
```

| Fault of the active | Slowest call with `--fast-failover`, ms | Provider | Default timeouts | Standby ready, s |
|---|---|---|---|---|
| SIGKILL of the JVM | 241 | 184 | 229 | 25 |
| SIGKILL of all its processes | 355 | 356 | 368 | 35 |
| SIGSTOP for 12 s | 167 | 150 | 174 | 12 |
| Cut from everything for 12 s, and restarted | 1,086 | 481 | 16,983 | 41 |
| Packets delayed by 300 ms, twice | 2,629; 2,564 | 2,501; 2,461 | 2,528; 2,479 | 3 |
| Cut from the storage nodes | 4,088 | 4,004 | 4,086 | 14 |

No call failed, no answer was wrong, and the digests agreed.

- The storage handover came after 4.0 s. That server had handed over a minute earlier, so its delay was doubled.
- With delayed packets, the decision took 1.6 s, and draining and passing the lease over the slow link another 0.85 s. The delayed
  server then counted as a ready standby, although its takeover would have been slow.
- A mistake froze both servers once: the command "freeze if active" reached the second machine 170 ms after the first, when
  that server had already taken over. Clients stalled for 13 s, until both resumed.

## With 10,000 connections

One run at commit c42e859 on four 8-core virtual machines: one for each namespace server, one for the driver, and one for the simulator
and all journal servers. It had scale 0.01, 100 storage nodes and load 0.1, and a median read of 5 ms. Times are in ms.

| Event | `stallMs` | Stock clients | Provider | Default timeouts |
|---|---|---|---|---|
| Planned failover | 50, 38, 42 | 47, 33, 38 | 50, 35, 40 | 50, 40, 49 |
| SIGKILL of the JVM | 139, 142, 103 | 99, 70, 54 | 98, 76, 60 | 140, 127, 51 |
| SIGSTOP for 4 s | 222, 224, 208 | 222, 176, 201 | 187, 196, 179 | 207, 206, 188 |
| Silent for 4 s, and restarted | 483, 433, 432 | 429, 411, 412 | 291, 203, 200 | 7,279; 7,009; 6,902 |
| SIGKILL of all its processes | 384, 415 | 373, 376 | 248, 306 | 380, 375 |

No call failed and no answer was wrong, but there was [one false failover](lease-timeout.md#a-silent-machine-and-a-silent-process), with a
stall of 362 ms.
