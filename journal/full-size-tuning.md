# The aged site on 32 cores, after the first tuning

**Problem.** The [peer copy](../docs/internals/standby-start.md), the [request path](request-path.md), [sorted reports](sorted-reports.md) and the
[smaller store](aged-memory.md) were each measured on 8 cores. These runs show them together, beside the [baseline](aged-site-baseline.md).

One virtual machine with 32 AMD EPYC cores and 128 GiB ran everything, at site load. **Each figure is from a single run**, so a
small difference between the two commits is not established. 716de02 lacks the event loop pool and the loader's heap fix, and its
first three scenarios lost 0.5 to 2.2 cores to the host.

```sh
qjfs-bench/run-suite 'steady handover failover-kill --scale 1' \
  'failover-freeze report-storm --scale 1 --scenario-seconds failover-freeze=10'
```

| Scale 1 | Baseline, quiet runs | 716de02 | d7a7297 | Target |
|---|---|---|---|---|
| Peak resident memory, GiB | 46 | 40.7 to 41.2 | 35.7 to 36.3 | 40 |
| Kill: stall before / during the return, ms | 100 / 663 | 176 / 596 | 147 / 263 | 100 |
| Read p99 through the kill and the return, ms | 60 | 99 | 31 | 10 |
| From the restart until a warm standby, s | 290 | 37 | 31 | 25 |
| Of that, the copy of 36 GB, s | | 30.8 | 23.5 | |
| Freeze of 10 s, any client, ms | 10,198 | 459 | 317 | 300 |
| Handover, ms; with default timeouts | 103 to 142; 4,000 | 308; 204 | 147; 119 | 25 |
| Report storm, s; read p99 and maximum, ms | | 47.5; 95, 517 | 58.1; 82, 710 | 30; 10 |
| Checkpoint load, both servers at once, s | 53 to 77 | 51 to 75 | 60 to 82 | |
| `steady`: read p50 / p99, ms | 1.4 / 4.0 | 2.8 / 19.6 | 1.7 / 4.3 | p99 of 1 |
| `steady`: the active's CPU per operation, µs | 137 | 130 | 111 | 43 |

| Smaller scales, with 10,000 connections | 716de02 | d7a7297 |
|---|---|---|
| Handover at scale 0.02, ms; with tokens | 154; 324 | 92; 206 |
| Container kill, ms | 291 | 359 |
| Machine loss, ms: `--fast-failover` / provider / default timeouts | | 456 / 195 / 13,535 |
| Warm standby at scale 0.02, s; its copy | 14.5; 2.9 | 13.7 and 14.2; 3.0 |
| `steady` at scale 0.1: µs per operation; read p50, ms | 126; 1.29 | 88; 1.56 |
| `saturation` at scale 0.1: operations/s; µs each | 304,000; 39 | 338,000; 33 |

No finished scenario had a wrong answer, a failed call or a false failover. `cold-start` (unfinished after 95 s), `lagging-standby` and
`tenfold` ran into the time limits that we had set.

- The pool lowers the CPU time at site load by 30%, and raises the median read by 0.3 ms.
- Removing the loader's retained heap saved 5 GiB, but did not shorten the load here. Whether the disk (37 GB in 60 to 80 s) or the
  CPUs limit it was not isolated.
- The storm did not get shorter, although reports are cheaper on 8 cores. Repeated reports became paced between the two commits.
- A small namespace is copied in 3 s, and is ready only 10 s later.
