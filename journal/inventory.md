# The inventory

## Problem

`hdfs oiv` cannot read a checkpoint, so only `-ls -R` on the active could find small files. The target is the whole site in 5 minutes,
away from the active: 1.3 million rows per second, with paths of about 250 bytes.

## Reading

| Option | Memory at full size | |
|---|---|---|
| Load the checkpoint, and walk the store | 17 GiB | Not built. It could exhaust the machine of a standby. |
| Two passes over the chunks; the first keeps each directory's name and parent | About 1.2 GiB, calculated | Chosen |

Chunks are self-contained, so both passes are parallel, and run directly on a standby's admin port without a local copy.

## Writing

| Option | Against |
|---|---|
| `ParquetWriter` | One thread per file |
| A file per thread, joined by `appendFile` | Writes everything twice |
| DuckDB as the writer | A native library of 80 MB in the package, and no independent reader for the tests |
| Parquet's column writers in each thread, and one row group per chunk under a lock | Chosen |

Pages have version 1 and plain paths, which every reader supports. Zstandard comes from aircompressor, in pure Java, because
zstd-jni runs a library from the temporary directory.

8 million inodes of the aged site, from a file of 349 MiB, on 3 cores of a busy machine, one run each:

| Format | CPU time, s | Size, MiB |
|---|---|---|
| Parquet | 37 | 235 |
| CSV with gzip | 39 | 393 |
| CSV | 26 | 2,765 |

Extrapolated, the site's Parquet file has 11.5 GiB and takes 1,850 s of CPU time, or 2 minutes on 16 cores.
