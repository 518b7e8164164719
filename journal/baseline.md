# The baseline

The baseline is commit 9518543, an early commit on which `bin/qjfs demo` and
`bin/qjfs bench failover-kill --scale 0.01` pass. The first figures were taken just before it, on
274f898 with 32 cores: stalls of 1,188, 1,188 and 1,217 ms, and 51 s for the demo. The baseline moved
because 9518543 bounds the length of written files, which changes the workload.

## Against a411177

`bin/qjfs bench steady failover-kill --scale 0.01 --seconds 5`, alternately on one virtual machine with
32 AMD EPYC cores. Each commit ran its own driver. Values are in run order.

| | baseline | a411177 |
|---|---|---|
| Stall after a kill, ms | 6,128; 1,154; 1,632 | 492; 573; 672 |
| The same for stock clients only | 5,452; 1,154; 1,632 | 198; 214; 486 |
| Detection, ms | 398; 152; 258 | 10; 10; 10 |
| Claim, recovery and replay, ms | 88; 19; 49 | 8; 9; 19 |
| Until the former active is a warm standby, s | 12; 10; 12 | 26; 24; 26 |
| Read p50, ms | 6.6; 0.88; 1.1 | 0.22; 0.26; 0.31 |
| Read p99, ms | 43; 2.6; 4.8 | 8.1; 5.5; 11 |
| Change p50, ms | 12; 1.8; 2.2 | 1.0; 2.1; 3.9 |
| Change p99, ms | 52; 12; 16 | 7.4; 9.3; 22 |
| Active's cores | 6.5; 8.1; 7.7 | 11.9; 11.5; 10.2 |
| Time that the virtual CPUs waited for the host, s | 351; 56; 270 | 118; 113; 286 |

The host was busy, and its wait time explains much of the spread. The stall, its detection phase and
the read p50 improved beyond the baseline's range; the p99 figures did not. Two costs rose: event
loops now poll, which takes more CPU, and a restarted standby takes twice as long to become ready,
probably because it now warms up its serving path first.
