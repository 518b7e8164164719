# Locks of the low-priority report threads

Report threads run at nice +10, so one that is preempted while it holds a lock can delay a request. An unprivileged
thread cannot raise its priority again, and Java's locks have no priority inheritance. Requests therefore avoid those locks.

| Lock | Who could wait | Change |
|---|---|---|
| The deletion policy's monitor | Heartbeats, and with them their event loop | Reports use a concurrent map |
| The report leases' monitor | The same | The same |
| A node's queue of deletions | Heartbeats, removal of blocks | A full report discards it in constant time |
| A row | Every `complete` | It reads without the lock |
| A row | Applying an edit; reading a block that has an unreadable replica | None: these need the lock. A report thread holds one lock, for three rows, at a time. |

We logged waits above 0.2 ms with a timer in `lockRow` and JFR's `jdk.JavaMonitorEnter`. One run each on 8 cores, about
320 s: `qjfs bench report-storm report-storm report-storm failover-kill heavy-operations lagging-standby --scale 0.05
--load 0.2`. The first run already had the change to the deletion policy, and the second also has unrelated commits.

| Wait | Before: count, longest | After |
|---|---|---|
| Client loop for a row, any holder | 151, 9.9 ms | 3, 5.7 ms |
| Storage loop for a row, any holder | 79, 9.4 ms | 29, 5.3 ms |
| Edit timer for a row, any holder | 20, 9.9 ms | 14, 9.3 ms |
| Maintenance for a report thread's queue of deletions | 7, 152 ms | 1, 3.4 ms |
| Storage loop for a report thread's monitor | 1, 1.0 ms | 0 |
| Client loop for an entry of the group cache, which now has no monitor | 32, 18 ms | 0 |

The clients' p99 during a storm did not improve: 63 to 86 ms for reads before, and 97 to 116 ms after. These lock waits
were far too few to explain either figure.
