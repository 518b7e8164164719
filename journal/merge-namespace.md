# Two designs of the client methods

Release 0.3.0 and the reorganized tree had fixed the same bugs independently.

| Problem | 0.3.0 | Reorganized tree | Kept |
|---|---|---|---|
| Renames nest directories without bound | A depth limit of 16,384 | No limit; permission checks fail beyond 16,000 characters | The limit, since an accepted tree must stay deletable. |
| Scans of deep trees | A cookie with the whole path | Anchors bound the cookie | Anchors for `fsck` and the corrupt file list. The rollback repair resolves its paths again, so it scans without them. |
| Suspended walks | Retained for 2 minutes, also when finished | Yield to short calls; one slice on a standby | Both. |
| Length of a reopened block | Journaled DataNode processes | An `isUnwritten` state | The processes. |

Of the other design's 20 recovery scenarios, 15 hold under the rules of 0.3.0 (`RestartedHolderScenarioTest`), five of them with another
message and one only once every holder is back. Five asserted that a call waits, or ends sooner, under the dropped rules. The test of
recoveries that continue across a takeover was dropped with that mechanism.

A standby returns no location of a file with an incomplete last block. It could answer for most of them, but only the active knows whether
a recovery has sent commands, and which incarnation the stamps belong to.
