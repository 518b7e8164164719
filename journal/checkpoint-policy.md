# When to write, copy and purge

- **Interval: 20 million edits or one hour.** Restart time is checkpoint load plus replay. 20 million
  edits are 13 minutes of peak load and, at a million edits/s, 20 s of a 60 s budget. 40 million was
  the first guess; it would have put 6 GB on each journal server.
- **At most 20% duty cycle.** At ten times the load the interval is 77 s, so a standby would write
  continuously.
- **One checkpoint per server.** After a purge an older one cannot be used, and at full size each
  takes more than 10 GB. Redundancy comes from the `f + 1` copies.
- **No negotiation about who writes.** A writer copies its checkpoint to every namespace server,
  which restarts their intervals. The active waits three intervals, and each later standby 20% more.
- **The active confirms copies only when a purge would gain something.** Confirming reads every copy.
  Doing so at each promotion would have copied the whole checkpoint to a journal server right after
  every kill, because the second namespace server is down at that moment.
- **Small checkpoints go to every server.** Otherwise a new cluster with five journal servers would
  have only two copies of checkpoint 0, fewer than `f + 1`.
- **A missing checkpoint 0 is never synthesized.** It may have been generated or restored, and an
  empty namespace in its place would be a silent loss.
