# Queues that were bounded by count only

> **Superseded in part** by [memory-admission.md](memory-admission.md). The limits are now shares of the heap.

The audit queue held 262,144 entries, and each kept its request of up to 128 MiB alive. Reading every queue
of the servers found four more of that kind. None had been seen to overflow.

| Queue | Worst case before | Limit |
|---|---|---|
| Audit entries | 262,144 requests of any size | 32 MiB beyond the first 512 bytes of each, so a usual entry touches no shared counter |
| SASL handshake steps, before authentication | 100,000 of 96 KiB | 256 MiB |
| Calls held during a takeover | Whatever arrives in 10 s | 32 MiB per event loop |
| Changes that wait for a stalled journal | At least 16,384 of any size | Those of closed connections are dropped at each tick without a batch. |
| Admin requests | 256 of 16 MiB, above a journal server's heap | 64 KiB each |

The two pipeline queues looked bounded by the RPC server's byte budget, but a closed connection returns its
share while its calls are still queued. Counting bytes in the sequencer would cost a cache miss per change,
so it drops abandoned changes by time instead. Reads that wait for a confirm round remain bounded only by
the 2 s timeout of that round.
