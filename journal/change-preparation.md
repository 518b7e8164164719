# Moving a change's work off the sequencer

## Problem

At ten times the site's load the sequencer has about 3 µs for each change, planning and applying included. Resolving a
path of depth 8 takes that long by itself.

## Options

1. **Unprepared.** The sequencer resolves the whole path.
2. **Prepared.** The event loop resolves it in the committed view, checks traversal permissions and encodes the new
   attributes. The sequencer asks the store whether any of those directories was moved or changed since, and if not, looks
   up only the last name.
3. **Prefetched.** In addition, the sequencer first loads the tree nodes of a whole group of changes, so that their cache
   misses overlap.

`MethodBenchmark`: 500,000 files at depth 8, one thread, batches of 64, median µs per call for plan plus apply. One run per
table on a shared 8-core AMD EPYC VM with a load average of 9 to 14, so the figures are noisy. Block allocation is a fake;
sealing, the retry table and the journal are not included.

| 128 MiB swept before each batch | Unprepared | Prepared | Prefetched |
|---|---|---|---|
| create | 5.9 | 2.9 | 2.2 |
| rename | 7.2 | 2.9 | 2.5 |
| delete | 4.7 | 1.6 | 1.5 |
| complete | | 2.1 | 1.7 |
| addBlock | 0.59 | 0.60 | 0.68 |

| 4 MiB swept before each batch | Unprepared | Prepared | Prefetched |
|---|---|---|---|
| create | 3.5 | 1.7 | 1.7 |
| rename | 4.8 | 2.0 | 2.0 |
| delete | 2.3 | 0.94 | 0.95 |

We chose option 3. Preparation halves the cost or better. Prefetching gains another 11 to 24% on cold data, gains nothing
on warm data, and costs `addBlock` 0.08 µs. Its effect on a whole server was not measured separately.

`RequestFuzzTest` prepares each random change ten changes early and requires the same replies and digests as without
preparation.

## Wrong guesses

- The first benchmark ran all stages on one core without sweeping the cache, and reported 1.5 µs for a prepared create.
  In a server the event loop warms another core's cache, not the sequencer's.
- The second swept only 4 MiB and suggested that prefetching was useless.
- `complete` first waited for reports of all blocks, and `append` for a replica of a missing block, each relying on the
  pipeline's timeout. A client that pings gets `RetriableException` and sends the call again, which restarted that timeout.
  Now `complete` waits for the last block only, and `append` only for the initial reports.

## Reads

`getFileInfo` took 3.7 to 4.6 µs for uniformly random paths in the same benchmark, and allocated 607 bytes, mostly the
parsed path. It does eight dependent tree lookups. A cache of path prefixes was not tried: half of the site's reads are
uniform over 32 million directories.

## Fewer objects for the sequencer

Planning was a quarter of the sequencer's batch time, and prefetching a tenth. These changes were measured only together:

- `addBlock` and `complete` no longer parse their path, and check the block pool and the holder's bytes on the event loop.
- Preparation validates the last name and the access to the parent. It no longer looks that name up, a result that the
  sequencer could not use.
- New files share a cached encoding of their attributes and reply fields.
- Prefetching also loads the change's own objects.
- Statuses are encoded directly into the reply's array, and the last block is copied instead of encoded twice.

`MethodBenchmark` on the same store, 64 MiB swept, three alternating runs on an 8-core virtual machine, in µs per call:

| Stage | Before | After |
|---|---|---|
| `addBlock` parse | 0.30; 0.41; 0.37 (743 bytes) | 0.18; 0.17; 0.15 (256 bytes) |
| `complete` parse | 0.43; 0.55; 0.50 (943 bytes) | 0.29; 0.26; 0.24 (432 bytes) |
| `rename` parse | 0.76; 1.05; 0.96 (1,949 bytes) | 0.66; 0.67; 0.55 (1,374 bytes) |
| `create` plan and apply | 3.0; 4.1; 3.8 | 3.0; 3.2; 2.5 |
| `addBlock` plan and apply | 1.0; 1.4; 1.3 | 1.0; 1.2; 0.9 |
| `complete` plan and apply | 2.3; 3.1; 2.9 | 2.3; 2.6; 2.0 |
| `rename` plan and apply | 3.4; 4.4; 4.1 | 3.4; 3.7; 2.7 |
| `delete` plan and apply | 1.8; 2.6; 2.4 | 2.0; 2.5; 1.7 |
| `getFileInfo` | 4.1; 5.2; 4.6 | 4.6; 4.9; 4.1 |
| `getListing` of 16 files | 4.6; 6.5; 6.1 | 5.0; 5.0; 3.4 |

Only the gains in parsing exceed the noise. In a saturated server afterwards, planning was still 24% of the batch time and
prefetching 17%. The largest parts of planning were tree lookups (8% of the batch time) and reading the open file (4%).

Reusing the event loop's lookup of the last name would need a version per entry. It was not built: applying the edit visits
the same leaf, so the cache misses would only move.
