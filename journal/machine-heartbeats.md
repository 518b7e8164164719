# Machine heartbeats

## Questions for separate machines

1. How long does each kind of client stall when the active's machine is cut off?
2. Does a machine timeout of 180 ms cause a false failover in an hour of load on virtual machines whose hosts steal CPU time?

One machine cannot answer them: its pauses hit the observers too, and its network loses nothing.
