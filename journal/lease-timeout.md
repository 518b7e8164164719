# The lease timeout

A shorter `journal.lease-timeout` replaces a frozen active sooner, but may depose a healthy one. We
measured both effects at commit 42e0307:

```sh
qjfs bench failover-freeze soak --scale 0.002 --storage-nodes 40 --load 0.1 --json \
  --cluster-option=--set=journal.lease-timeout=T
```

Each row is one run on its own 8-core virtual machine, which ran every server and the driver at about
70% processor load. Such machines differ in speed by up to a factor of two. Times are in milliseconds.

| Timeout | Detection | Stall, failover provider | Stall, stock client | `stallMs` | False failovers in 30 minutes | `stallMs` of the soak |
|---|---|---|---|---|---|---|
| 100 | 100 | 607 | 1,200 | 1,626 | 0 | 787 |
| 200 | 201 | 581 | 1,224 | 1,434 | 0 | 537 |
| 400 | 397 | 740 | 1,158 | 1,461 | 0 | 542 |
| 400 | 408 | 557 | 1,149 | 1,456 | 0 | 1,007 |
| 800 | 788 | 927 | 1,143 | 1,340 | 0 | 428 |

We expected false failovers at 100 ms and saw none, so the point where they begin was not found. Half an
hour without one says little about a month.

The default stays at 400 ms. Stock clients wait for their own 1 s timeout whatever the lease is. With the
provider, 800 ms lengthened the stall, while 100 ms and 200 ms were within the spread of the two runs at
400 ms. Why they gained nothing was not investigated.
