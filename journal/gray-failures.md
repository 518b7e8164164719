# Gray failures at full size

**Problem.** The only run at full size, on a host that took 8 cores, had calls of 10 to 12 s. The target is normal service within 3 s.

## On a quiet host

`qjfs bench gray-failure --scale 1` on 32 cores, one cluster. No call failed. Times are in ms from the fault.

| Fault | Slowest call | Normal service: all clients | The established ones | The provider | What happened |
|---|---|---|---|---|---|
| Cut from the storage nodes; a `complete` is attempted at most every 150 ms | 2,543 | 2,853 | 2,853 | 2,838 | Handover at 3,154 of 4,000 nodes |
| The same, every 20 ms | 2,425 | 2,577 | 2,577 | 2,554 | The same |
| Packets delayed by 300 ms | 1,039 | 10,495 | 1,866 | 592 | The machine timeout, then 180 ms, ended the lease. |
| Cut from half of the clients | 1,865 | 10,690 | **10,470** | 4,631 | Forwarding, with a read p50 of 13 ms and a p99 of 53 ms |

So the 10 to 12 s came from the busy host, and two other things remained.

**New clients.** Fifty connect every second, and half try the impaired server first. They need one timeout, which no server can prevent, so
`normalServiceMs` always lasts as long as the fault. `establishedNormalServiceMs` omits the calls that were due before their client's first reply. The old figure is still reported.

**Forwarding half of the site's load** took 1.4 more cores on the active and 2.9 on the standby, and 24 threads waited for a CPU. Each forwarded client
is also sent back every 24 s, and then loses two timeouts again.

## A handover for clients

| Option | Assessment |
|---|---|
| Forward on the event loops instead of over HTTPS | Not built. It would leave the repeated timeouts. |
| Hand over to the standby that forwards (chosen) | Its clients stay connected, and the others move as in a planned failover. |

[Readiness](readiness.md#what-is-not-compared) had rejected the second option for three reasons.

- *It could strand the other clients.* They reach the former active, which forwards for them. That server claims the role again only for 1.5 times the calls for which it
  left, so a symmetric partition causes one handover. Without that rule the servers alternate; `ReadinessScenarioTest` has the case, with a mutation.
- *An overload looks the same.* An overloaded active refuses forwarded calls whose clients have reached it, and one refusal hides the rate for a second.
- *A user could fake it.* That needs a quarter of the cluster's calls, and half as many again for each further handover within 10 minutes.

One run with this change, with tokens and zones and on a host that took 0.7 cores: the role moved, and the read p99 was 12 ms afterwards. Established clients had normal service after
4,083 ms, and the slowest call took 2,587 ms. **That still misses 3 s.** Forwarding begins after two timeouts, then both servers need a handshake and the backlog, and the handover follows 0.5 s after the first report of it.
Clients with Hadoop's default timeouts wait until the fault ends, because their connection stays silent.

## A wrong guess

An active without reports holds 10,000 `complete` calls and attempted each every 20 ms, under one monitor. We expected that to be the overload. The interval now grows
with the wait, up to 150 ms, but the first two rows show no gain on a quiet host. We kept it, because it bounds the attempts where no standby can take over.
