# A blocked log stopped block recoveries

- **Found by** an independent model tester: with a blocked standard error, a new active served calls, but a truncated file was
  still open after 50 s, and status showed the old epoch.
- **Cause.** Logging was synchronous. The maintenance thread logged the role change, and also runs the background changes.
- **Fix.** In a server, one thread writes the log. A caller waits for its line until the oldest one is 100 ms old, or 2 s for an error.
  Beyond 4,096 queued lines, new ones are dropped, and their count is logged later.
- **Test.** `BoundedWaitAppenderTest`.
- **Rejected.** Logback's `AsyncAppender` would lose the line that explains a halt, and drops lines silently.
