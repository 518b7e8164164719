# The status page against a real client

## Problem

An operator's trial found that the page's phases summed to 173 ms for a stall of 551. Later changes to the page had never run in a browser.

## The duration of a failover

A server cannot see when a client's call began. The time without an active misses the client's own timeout, which dominates a freeze. The
last retried call would be wrong too, because every new client that tries the dead server first is retried. The page therefore adds a second
figure: until the first retried call arrived, plus the longest wait of one.

One stock client with the local cluster's settings, and Chromium, on 3 busy cores; two runs, in ms:

| Fault | No service | Clients back | The client's slowest pair of calls |
|---|---|---|---|
| Kill | 40; 29 | 56; 35 | 53; 73 |
| Freeze | 278; 210 | 1,066; 1,039 | 1,100; 1,046 |
| Handover | 46; 14 | 60; 20 | 81; 88 |
| Two journal servers frozen | 6,073; 6,818 | 6,172; 6,831 | 6,153; 6,832 |

The client's figure covers 5 s or more around the fault, so it includes the slow calls of a cold server. In the first run the freeze showed
"unknown" for 6 s: the new active asked the frozen server for a newer copy of its own entry.

## Time until the page shows a fault

The page waited 3 s for a silent server, and now waits 1 s. In the same runs, a frozen standby, journal server or own server showed after 1.5 to
1.6 s. With two frozen journal servers, the first line turned red after 2.7 and 3.3 s, because it waits for the active to step down.

With 2 s of latency, the page never claimed that its server was silent. Its timeout includes the last round trip.
