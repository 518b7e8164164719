# Machine and network faults in the benchmark

The benchmark could only signal the active's JVM. It needed silent machines, partial cuts and delays, at 10,000 connections.

| Option | Decision |
|---|---|
| `TcpProxy` | Not tried: two threads per connection, also without a fault. |
| SIGSTOP of all processes | The fallback of `machine-loss`. The kernel still accepts connections and data. |
| `tc netem` | The test kernel does not have it. |
| A private network namespace, with `u32` filters that redirect to a veth (drop) or a TUN device (delay) | Chosen. No filter exists between faults. Dropping was also run as an unprivileged user. |

What failed:

- Installing the filters at the time of the fault took 74 and 176 ms. They are now installed behind a filter that accepts
  everything, which a waiting `tc` deletes: 26 to 69 ms, including its exit.
- The first `normalServiceMs` was 252 for a stall of 11 s. A timeline moved calls that were due before its sample to its first
  interval, which was after the fault. It now grows backward.

One run each on 4 cores that also ran the driver, before standbys forwarded calls, with
`--scale 0.0002 --load 0.02 --storage-nodes 40 --connections 10000`. No call failed.

| Scenario | `stallMs` | Stock / provider / default timeouts | `normalServiceMs` |
|---|---|---|---|
| `machine-loss` | 1,211 | 1,020 / 483 / 13,551 | |
| `gray-failure-storage` | 4,324 | 4,324 / 4,324 / 4,349 | 6,963 |
| `gray-failure-clients` | 11,430 | 10,963 / 10,681 / 13,893 | 13,523 |
| `gray-failure-delay` | 2,852 | 2,852 / 2,495 / 2,861 | 10,407 (provider 3,060) |
| `failover-kill --authentication token` | 4,828 | 2,146 / 2,348 / 2,694 | |

A single slow call extends `normalServiceMs`. At this load a connection calls every 7 s, so some clients probably first met the
delayed server late in the fault. Obtaining 5,500 tokens took 72 s.
