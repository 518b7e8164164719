# Long reads on a worker

## Problem

The locations of a file of 10,000 blocks are one reply, which cannot be paged. Encoding, copying and sending it took one turn of
an event loop. Any other read needs two turns, before and after its confirm round, so a flood of them delayed it by two such calls.

## Options

| Option | Assessment |
|---|---|
| Limit the blocks of a reply | `getFileBlockLocations` would silently return a part of the file. |
| Encode in slices | The slices would see different versions, or pin one. |
| Pause after each long call | Halves the delay at best. |
| **Another thread** | Chosen for reads that are expected to take 0.5 ms. Readers need no lock, so it only needs a context of its own. |

The worker copies the reply to a direct buffer, which the event loop queues without a copy and sends in pieces of 512 KiB.
Each loop has one read on a worker at a time. There is one worker for three loops, which bounds the CPU time of a flood.
These reads also have their own fair queue, so an ordinary page of a listing no longer waits for them.

## Measurements

One CPU on a busy machine, 300 users who locate the file, and 2,000 site operations/s; each figure covers 2 s.

| | On the event loop | On the worker |
|---|---|---|
| Site reads, p50 in ms | 36; 26 | 9; 13 |
| Site calls, p99 in ms | 373; 126 | 77; 105 |
| Slowest renewal, ms | 217; 63 | 27; 27 |
| Replies to the flood per second | 16; 31 | 20; 18 |

`flood` at full size on 32 quiet cores, with the worker, **one run**. The site's 69,000 operations/s were served throughout, the slowest
renewal took 46 ms, and no heartbeat took 100 ms. Without a flood, the site's p99 is about 5 ms.

| Flood | Its operations/s | The site's p99, ms | The driver's own delay, p99 in ms |
|---|---|---|---|
| One client with 10,000 operations | 22,157 | 15 | 3 |
| Listings with 800 blocks | 3,143 | 36 | 6 |
| Locations of 10,000 blocks | 242 | 53 | 8 |
| Pages of the largest directory | 5,822 | 66 | 11 |
| Summaries of departments | 4,500 | 19 | 4 |
| Summaries of the root | 177 | 26 | 5 |

## Not solved

- The target of 10 ms. The driver's delay shows that the machine had no idle core, because it also decodes the flood's replies.
- A page stays on the event loop, because its estimate is 0.25 ms. The rate above suggests that it takes up to 2 ms. Moving pages to the workers
  would limit all listings to a third of the loops' capacity, and was not measured.
- A renewal waits for the calls that its own client has sent before it on the same connection, and for the accept of a new connection.
