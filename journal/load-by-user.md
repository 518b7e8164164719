# Load by user, method and job, and `/jmx`

## Problem

In an operator's trial, one user's 6,102 listings appeared in no metric. `qjfs admin top` then counted by user and method, but only
while it ran, so nobody could see afterwards who had caused a peak. Apache's Router logged two stack traces per server every 5 s,
because `/jmx` was missing.

The site has 5,500 users, and contexts are unbounded: Spark's names the task, and the Router's includes the call ID.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Against |
|---|---|
| An exact counter for each user and context, as Prometheus labels | Unbounded series. A fixed table fills with early names, and then misses a busy user who starts late. |
| A Space-Saving table in each event loop | Two string hashes and two or three cache misses in every call, and a merge of 12 tables |
| Exact counters by method, and a sample for the rest | Rates are estimates. |

Each loop counts down a random interval, whose mean follows the last second's load so that the server takes 1,000 samples per second. A
sample carries the number of calls that it stands for. A fixed interval would fall in step with a periodic client, which
`LoadMeterTest` checks. A background thread parses the contexts, keeps the 1,000 highest moving averages and exports 20.

In that test, a user with a tenth of 10,000 calls per second starts late among names that never repeat, and gets a rate within 10%.

`top` stays exact. Jobs have a table of their own there, because one Spark job would otherwise fill the table of users in a second.

## User names on a port without authentication

`/metrics` promised to show no user name. With simple authentication anyone on a trusted network can already list everything, so
the names are exported by default. With Kerberos they need `security.user-metrics`.

## `/jmx`

The attribute names come from the constants of the Router's `NamenodeHeartbeatService` in Hadoop 3.5.0. It reads most with `getLong`, so
one missing attribute discards the rest. Those that it reads with `optLong` and that qjfs has no value for are left out instead of
being reported as 0. The beans are built for each request and are not registered as MBeans, which would add to the start-up time.

With the real Router the first run still showed zeros: the files of `data-node-config` had no `dfs.namenode.http-address`.
