# TcpSocket against Netty's channel

`protocol/socket` replaced `EpollSocketChannel` together with [other changes](reconnection.md).
`experiments/rpc-transport/SocketBenchmark.java` compares the two alone, as echo servers with one event loop,
16 listeners and the servers' JVM options. Four client threads open 10,000 connections with one call of 200 bytes
each, and then make 150,000 calls. The server had cores 0 to 3 of an 8-core virtual machine, and the client 4 to 7.

Three server processes of each kind alternated, and each served three rounds. CPU time is that of the event loop,
including the kernel's loopback processing.

| Figure | Round | `TcpSocket` | `EpollSocketChannel` |
|---|---|---|---|
| CPU per call, µs | 1 (cold) | 24.3, 24.2, 24.3 | 26.6, 25.9, 21.1 |
| | 2 | 21.5, 22.4, 19.9 | 26.3, 25.5, 25.5 |
| | 3 | 23.5, 23.5, 21.3 | 25.0, 27.3, 25.4 |
| CPU to accept and serve all connections, ms | 1 (cold) | 500, 459, 428 | 592, 675, 576 |
| | 2 | 334, 269, 279 | 385, 380, 310 |
| | 3 | 330, 362, 277 | 383, 387, 400 |
| Elapsed time for that, ms | 1 (cold) | 1,408, 744, 909 | 862, 962, 1,050 |
| | 2 | 695, 618, 541 | 716, 723, 1,114 |
| | 3 | 918, 932, 416 | 1,201, 901, 776 |

**Kept, by a narrow margin.** Warm, a call takes 22.0 µs against 25.8 (15% less), and the ranges do not overlap.
Accepting takes 309 ms of CPU against 374 (18% less), and less in each of the nine pairs. The difference in elapsed time
is within the spread, because the server was idle for about half of it.

Not measured: the whole RPC server on channels, a failover stall, and a busy host.
