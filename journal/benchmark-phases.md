# The phases of a failover, and the benchmark's disk

**Problem.** [The first profile](where-the-time-goes.md) needed two scripts that parsed logs, and had no time per client or per
storage node. At full size, the copies of the checkpoint filled the disk, the simulator died, and `qjfs bench` reported wrong
answers for 13 minutes.

## When a client is served again

| Definition | Verdict |
|---|---|
| Its first reply after the fault | A client makes 6.9 calls/s, so without any stall half reply within 100 ms, 90% within 333 ms and the last after 1.3 s (calculated). That measures the arrivals. |
| Its first reply from another server | The stock client does not say which server answered. |
| The end of its slowest call, if that overlaps the slowest call of all | Chosen. It works for every kind of client and fault, and for HDFS. A client that reconnects quickly after the stall is not counted. |

## Sending

`wchar` in `/proc/PID/io` misses `send` and `sendmsg`, so there is no byte count per process. The table has each process's kernel
time and the machine's loopback traffic. Disk waits per thread need `kernel.task_delayacct`, which is off by default; the table has
each process's disk bytes and the machine's I/O wait. CPU time comes from the process, because the loader's threads end within a phase.

## Disk

Measured at scale 0.01 with 257,000 edits: 46 bytes of checkpoint per aged inode, and per edit 130 bytes on each journal server, 280 in
the audit logs and 60 in the simulator.

| Option | Full size (extrapolated) | Verdict |
|---|---|---|
| Each server has its own copy | 74 GB and 11 GB of logs | Does not fit in 70 GB |
| Compression | 1.2 to 1.3 times smaller | Too little |
| Hard links to the generated checkpoint | 18 GB and the logs | Chosen |

Links alone are not enough: a server that sees room for fewer than two checkpoints writes one early, in order to purge, and its copies
fill the shared disk. On such a disk the benchmark raises `checkpoint.retained-edits`, so that there is nothing to purge, and says so.
