# An active lost its lease without an injected fault

- **Found by** `GrayFailureTest` on 2 cores and by the `cold-start` benchmark, once each. **Open.**
- **Likely cause.** ZGC grows its heap with `fallocate` on one shared file, and every thread that needs a page waits meanwhile.
  A sample of kernel stacks showed that during a silence of more than 0.77 s. The tests start with `-Xms64m`; production starts at
  the soft limit, which a cold start can exceed. The benchmark's case was not isolated.
- **Effect.** The lease ends as it does for any pause, and the other server takes over. Nothing is lost.
- **Not tried.** Committing the maximum heap at the start costs 6 GiB per server. A longer lease timeout delays real takeovers.
- **Test.** `HeapCommitTest` shows that a server commits its soft limit before it serves, and keeps a [reserve](../false-failovers.md#heap-growth). The stall depends on the machine.
