# 100,000 connections

**Problem.** The next site has 100,000 clients, and test machines allow a process 20,000 descriptors.

## Limits found by reading

| Limit | Change |
|---|---|
| The heap's share admits 131,072 connections, and the storage port took a third. That left clients 87,381. | The storage port takes at most 30,000. |
| After a kill, one process closed all descriptors from 65,536, while 16 closed the lower ones. | The parallel ranges cover every admitted connection. |

## The cost of a connection

[One run](../experiments/connections) with 18,000 connections of 5,500 users, each with one call. The server had three busy cores, and was not warm.

| | Measured | For 100,000 (extrapolated) |
|---|---|---|
| Live heap | 922 bytes each, with their users | 88 MiB |
| Kernel objects, by their slab sizes, without buffers | 4 KiB each (calculated) | 0.4 GiB |
| Event loops' CPU time to accept, authenticate and answer one call | 112 µs each | 11 core-seconds |
| Event loops' CPU time while idle | 6.0% of a core with them, 6.6% without | Below the noise |
| From SIGKILL until the last client sees the close | 485 ms on three cores | 2.7 s on three, 0.5 s on 16 |

Memory and idle connections scale. **A failover does not:** closing and reopening are linear in the connections. At 40 to 112 µs each, 24 event loops need 0.2 to 0.5 s
to accept 100,000 clients that all have a call waiting, so a stall of 100 ms is out of reach for them.
