# Start-up time and JVM options

`bin/qjfs` holds the options of every role. The launcher and the systemd units both start servers through
it, so tests and benchmarks run with the production options.

## Short commands

`qjfs cluster status` must answer within 2 s, and tests poll it. Mean of five runs on an 8-core virtual
machine on a busy host, with the serial collector and C1 only:

| Variant | Time | Decision |
|---|---|---|
| Baseline | 1.03 s | |
| Without `--add-exports`, which disables the archived module graph | 1.07 s | No gain, although we expected one |
| Without picocli's Groovy and SQL lookups | 1.09 s | No gain while picocli came after Hadoop's 100 jars on the class path |
| AOT cache | 0.78 s | Rejected: every build would spend 6.5 s on it |
| Dynamic class archive (another machine) | 24% less | Rejected: it cannot hold picocli's old class files |

With picocli first on the class path and its Groovy lookup off, one trace reached the command's
annotations after 0.11 s instead of 0.36 s. The rest is spread over option parsing, YAML and class
loading. The command reads the plain `/ready` endpoint; `admin status`, which needs TLS and JSON mapping,
took 2.4 s on the same machine.

## Servers

The first choice was G1 on transparent huge pages, which the kernel frees quickly after a kill. That was
argued, not measured, and it was wrong: G1 paused for 3 to 18 ms at a tenth of the site load, despite a
5 ms goal. Servers now use ZGC; see [thread wake-ups](thread-wake-ups.md#collector).

## The four JIT options

[standby-warm-up.md](standby-warm-up.md) introduced them. An attempt to measure each alone ended after one pair
of runs, because a run takes 140 s. It gave no verdict.

The machine had 8 cores: 0 to 4 for the namespace and journal servers, 5 to 7 for the driver and the simulator.
Only the servers' options varied, through `QJFS_NAMESPACE_SERVER_OPTS` and `QJFS_JOURNAL_SERVER_OPTS`.

```sh
qjfs bench steady failover-kill handover --scenario-seconds steady=8,failover-kill=2,handover=2 \
  --site fresh --scale 0.002 --load 0.1
```

| Variant | Steady: cores of the active | Kill: takeover stall | Kill: rejoin stall | Handover stall | Stolen cores |
|---|---|---|---|---|---|
| All four options | 1.52 | 145 ms | 753 ms | 56 ms | 0.35 to 0.48 |
| Default trap limits (100 and 4) | 1.51 | 218 ms | 310 ms | 116 ms | 0.44 to 0.71 |

The takeover and handover stalls favor the trap limits, as the earlier single runs did, and the rejoin stall does not.
CPU use includes polling, which can hide a difference. `-XX:-UseTypeSpeculation` and `-XX:NmethodSweepActivity=0`
were not measured. The second needs a standby that has been idle for many collections.

### Each option alone

[compare.py](../experiments/jit-options/README.md) needs 13 to 35 s per kill, with the same division of cores. The table has the slowest
call from a kill until the next, in ms, on the aged site with 400,000 inodes. Only the new active's options varied.

| Variant | Fast host, load 0.1 | Slow host, load 0.08 | Decision |
|---|---|---|---|
| All four | 17; 18; 26 | 66; 218; 329 | |
| Without `PerBytecodeTrapLimit=0` | 16; 22 | 114; 158; 161 | Removed |
| Without `-UseTypeSpeculation` | 14; 25 | 177; 225; 279 | Removed |
| Without `PerMethodTrapLimit=0` | 15; 33 | 126; 436; 529 | Kept |
| Without either trap limit | 16; 36 | | |

**The gain of `PerMethodTrapLimit=0` is within the spread here too.** We kept it because both medians and all four earlier comparisons
of takeover stalls favor it, the earlier ones by 1.5 to 2.2 times. The deciding measurement is at the site's load on 32 cores, and was
not made. A run at load 0.35 overloaded 8 cores in every variant. [Separate machines](special-mechanisms.md#permethodtraplimit0) later gave the verdict.

`NmethodSweepActivity=0` stays. By default the JVM computed a timeout of about an hour for unused code, which no benchmark reaches. With
that timeout 500 times shorter (`=2000`), 30 collections left 489 of a warm standby's 2,420 optimized methods. With `=0` they left all.
