# The RPC server: cost per call and fairness

Figures come from `experiments/rpc-transport/RpcBenchmark.java` on 8-core virtual machines, with
client and server on loopback. The hosts were shared: identical runs differ by up to 80%.

## Cost per call

At ten times the site's load a read may cost about 5 µs, so the transport must be a small part.

- Every connection of an event loop reads into one shared buffer. A request is copied into its own
  `byte[]`, so it can cross threads without reference counting.
- A method header is looked up by its encoded bytes, so no string is decoded per call.
- Replies are copied into one buffer per connection and written once per loop iteration.

With a 270-byte request and a 400-byte reply, encoding included:

| Calls per socket read | Server CPU per call | Allocation per call |
|---|---|---|
| 1 | 10.2, 11.4, 14.4 µs | 320 B |
| 32 | 0.83, 1.15, 1.15 µs | 273 B |

A bare TCP write and read costs 8–10 µs on these machines, so without pipelining the kernel is
nearly the whole cost.

Netty disables `Unsafe` on JDK 25, and we expected that to matter. It could not be told from noise
(CPU ns per call at 32 calls per read, three alternating runs):

| Settings | Runs |
|---|---|
| Defaults | 1204, 1168, 666 |
| `Unsafe` allowed | 1139, 1110, 805 |
| Also no leak detection (shipped) | 1148, 834, 1147 |
| Shipped, pooled instead of adaptive allocator | 1180, 1090, 1181 |
| Shipped, no bounds or reference count checks | 912, 809, 716 |

The last row may gain 0.2 µs, but an earlier series (963, 819, 1143 against 867, 1035, 1267) did
not confirm it, and it would turn an indexing bug into memory corruption. The checks stay on.

## One flooding client

The first design limited outstanding calls only. That bounds memory and the sequencer's queue, but
not time on the event loop: after a confirm round, 256 large listings run back to back. The read
path now asks `RpcConnection.isWritable()` before each call and defers the rest to a later
iteration. Reply bytes serve as the measure of work.

p99 of another user's calls on the same, single event loop:

| Flood | Call limit only | 64 KiB per connection and iteration | Also 256 KiB per user (shipped) |
|---|---|---|---|
| 1 connection, small replies | 4.8 ms | 4.8 ms | 1.9, 2.5, 5.1 ms |
| 1 connection, 1,000-entry replies | 121 ms | 2.0 ms | 0.4, 1.4, 3.4 ms |
| 32 connections, 1,000-entry replies | 472 ms | 10.9 ms | 0.7, 1.6, 4.0 ms |

The first two columns are single runs. Each connection may always have two calls outstanding, so
that a heartbeat never waits for its user's other connections. A client that opens thousands of
connections, or with simple authentication states many user names, therefore still gets a larger
share.

## Group lookup

5,500 users can appear within one failover, so lookups call `getpwnam_r`, `getgrouplist` and
`getgrgid_r` on worker threads instead of starting `id`. A connection waits once, during its
handshake; afterwards an expired entry is used while it is refreshed.
