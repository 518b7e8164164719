# Audit log and metrics

The audit log must take 260,000 entries per second without delaying calls.

| Option | Assessment |
|---|---|
| Logback's asynchronous appender | Not built: it formats the message on the calling thread and shares a lock between event loops. |
| Block callers when the queue is full | Rejected: a slow audit disk would stall every job. |
| Queue a reference to the change; format it on one background thread | Chosen. Lost entries are counted, marked in the log and raise an alert. |

## Cost

In isolation, at 260,000 entries/s of about 250 bytes, on a shared and overloaded 8-core machine (three
runs of 3 s after one for warm-up):

| Thread | Per entry | At 26,000/s | At 260,000/s |
|---|---|---|---|
| Caller | 59 to 99 ns | 0.003 cores | 0.03 cores |
| Writer, with its system calls | 1.02 to 1.13 µs | 0.03 cores (extrapolated) | 0.29 cores |

No entry was dropped.

End to end, `qjfs bench steady --scale 0.001 --load 0.1`, alternating, on an 8-core virtual machine:

| `audit.enabled` | Cores of the active | Change p99, ms |
|---|---|---|
| `true` | 1.52, 1.62, 1.52 | 11.7, 11.4, 13.4 |
| `false` | 1.59, 1.53, 1.53 | 6.9, 14.2, 9.5 |

The host was busy: the load driver's own p99 delay ranged from 2.5 to 181 ms. These runs cannot resolve an
effect on latency.

The writer syncs after every MiB, so that the kernel does not write back 200 MB at once next to a journal
on the same disk. An attempt to compare sync intervals failed: other load on the test disk already gave
a sync p99 of 5 to 8 ms with no audit writer. The interval was therefore a guess; it is now
[128 KiB](tail-latency.md#syncs).

## A buffer that survives a kill

The queue lost entries under the default settings. In a profile at 238,000 edits/s it dropped 15%, because the writer took
4.1 µs per entry. Two new tests failed against it: a disk outage dropped 737,856 of a million entries, and three kills
directly after a reply lost one of 600.

| Option | Assessment |
|---|---|
| Audit fields in the journal | Not built. It would survive a power loss, but adds every path to the edits and omits denied reads. |
| One Agrona ring per event loop | Not built. One busy connection could use only its loop's share, and lines of different loops would be out of order. |
| Agrona's many-to-one ring | Not built. Reading zeroes and releases a record, which must wait for the sync here. |
| One ring in a mapped file, with a tag per frame (`AuditBuffer`) | Chosen. It costs one compare-and-set per entry. A successor skips the frames that a killed producer left without a tag. |

To avoid duplicates, the successor could truncate the file to the last synced offset, but a log shipper would then read lines twice.
Instead the text is a function of the records alone, and is written again at the same offset. That is why the number of dropped entries
became a record and a line of its own.

A container's default tmpfs allows 16 MiB, or about 90,000 entries, which is less than the former queue held. Entries therefore
wait on the heap while a ring that is smaller than intended is full. Only their number is in the file.

The description of a change is now computed on the event loop, since no reference to the heap survives a kill.

`AuditLogBenchmark /tmp RATE` with two callers, on a shared 4-core virtual machine, three alternating runs of 8 s. The callers' time includes a
sleep per millisecond and building the description, in both versions.

| | Queue on the heap | Ring on tmpfs |
|---|---|---|
| Caller at 400,000/s, ns per entry | 479; 513; 438 | 916; 852; 992 |
| Writer at 400,000/s, ns per entry | 1,384; 1,229; 1,188 | 881; 838; 919 |
| Dropped at 400,000/s | 0 | 0 |
| Accepted of 1.5 million/s offered, thousands/s | 475; 597; 468 | 867; 819; 638 |

Both drop entries in the last row, which includes those still buffered at the end: about 2.3 million in the ring. The benchmark does not reproduce
the server's 4.1 µs, probably because its entries refer to no cold request objects. Untried: the reader's position shares a cache line with
fields that the callers read.

## Changes that commit without a reply

An entry was made just before the reply, so a kill after the journal's sync left a change without one, unless its client retried.

| Option | Assessment |
|---|---|
| Derive entries from the edits | An edit has inode IDs and a hash of the user, but no address, context or path. |
| Journal the entry with its edit; the successor logs the last ones | Not built. It would also survive a power loss, but about doubles the bytes per edit, and with them the catch-up of a standby. The last batch cannot record that it has been logged, so every failover would repeat entries. |
| Append the entry early, and let the writer wait for its outcome | One change that the sequencer drops without a callback would stop the log. |
| A second ring on tmpfs, whose frames are marked as removed at the reply (`PendingEntries`) | Chosen. A change is encoded twice on its event loop, and the sequencer does nothing more. Nothing can leak, because new frames overwrite old ones. |

The outcome of such an entry is unknown, as after a lost lease. The server's own changes had the same gap, also when the lease was lost.
A power loss still takes the last entries, and the log then says so.

## Retention

A share of the disk says nothing about how far back the log reaches. Files now stay for 30 days unless that would leave less than half of the
file system free, which checkpoints need. An unconditional age was rejected: at 23 GB per hour it would fill any disk and stop the checkpoints.

## Metrics

Prometheus metrics are derived from the status record at scrape time, so the exporter adds nothing to a
call. The per-call cost of the latency histograms behind that record was not measured separately.
