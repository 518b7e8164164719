# Two designs in the request path

Release 0.3.0 and the overload work each solved these problems.

| Problem | Kept | Dropped | Reason |
|---|---|---|---|
| A backlog of reads blocks an event loop | `CallScheduler`: 0.4 ms turns, equal time per user | `ReadScheduler`: 10 ms slices, one call per user and round | With one call per round, 300 readers of a large file held a `renewLease` for 19.6 s. |
| The active executes forwarded calls whose clients have left | `ForwardedAttempts`: a later attempt cancels the earlier one | The standby cancels the calls of closed connections | A 0.3.0 active closes the channel when it receives that message. |
| `refreshNodes` goes to every server | `isBroadcastChange`, as for `setSafeMode` | A rule in `ForwardingPolicy` | It also waits for an active during a failover. |
| The Go client's calls during a failover | Every call without a retry count is held, and forwarded after a handover. | Recognizing its client ID; replies from the pause monitor | Its changes still failed. |
| A lost audit buffer | `audit-state`, which also keeps the file number | A marker file | The format is released. |

`OutageAwareGroups` stays beside 0.3.0's handling of nameless groups: only it detects a start during an outage of SSSD.
