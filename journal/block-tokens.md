# Block access tokens and the identity of storage nodes

With Kerberos, release 0.2.0 protected names but not bytes: a DataNode returned any block for an empty token,
and block IDs are sequential. No test ran a DataNode with Kerberos, and the launcher built its DataNode settings
in code, so the documented settings had never been run. Launcher, simulator and tests now read the generated files.

## Keys

HDFS gives each NameNode its own keys, in memory. After a restart, tokens fail until a DataNode has registered
again. qjfs keeps one ring of three keys (previous, current, next) in a store record, which the active rolls once
per token lifetime. Every server exports the same ring, and one that lags by a roll still signs valid tokens.

What reading the DataNode's source changed:

| Fact | Consequence |
|---|---|
| A node decides at its first registration whether it checks tokens. | A server without keys refuses registrations. |
| A node removes expired keys only just before it adds the received ones. | No outage of the servers can expire a key of the ring. |
| A key update is not acknowledged. | The server remembers what it sent per connection, not per node: a reply is lost only with its connection. |
| A node replaces a key that has the same ID. | IDs are random, because a restore would rewind a counter. |
| Only service authorization guards `InterDatanodeProtocol`. | The generated files enable it. Otherwise any user could start a replica recovery. |
| A secure node starts only with HTTPS, privileged ports or `ignore.secure.ports.for.testing`. | The files set that key. SASL on the data port does not depend on it, and qjfs has no WebHDFS. |

## Where tokens are added

A token parameter on every method that encodes a located block would have touched the read path of clusters without
Kerberos, and would have put the tokens of `append` into the journal. Instead, six methods are wrapped, and the
wrapper rewrites the encoded response. Without Kerberos it is not installed. A method that is not wrapped grants
nothing, which is right for listings, since they check no access to their files.

`experiments/block-tokens/TokenCost.java` measures the time that the wrapper adds to a `getBlockLocations` response. These
are the last two rounds of three alternating runs, in one thread on a 4-core AMD EPYC VM. A token adds 99 bytes.

| Variant | 1 block | 10 blocks |
|---|---|---|
| Sign every located block | 2.2 to 2.4 µs | 10.1 to 12.8 µs |
| Sign the repeated last block once (chosen) | 1.0 to 1.5 µs | 7.9 to 11.5 µs |

The first plan was to accept a token in `reportBadBlocks` as proof of read access. The stock client sends an empty one.

## Invented nodes without Kerberos

Thirty invented nodes on one host outranked the real holders of a block, which then received deletions.

| Option | Result |
|---|---|
| Count the replicas of another host as one | One invented node beside the real one still displaces a replica. |
| Count a host with several nodes as none | Safe, but a simulator on several machines would keep its excess replicas, without any message. |
| One node per host, unless the host is listed (chosen) | The invented node gets an error that names the key, and the deletion rule is unchanged. |

The first two were not built. A node's own false reports remain undetectable without authentication.

We do not compare the host in a principal with the caller's address, because a DNS outage would then lock out every
node that reconnects. `security.storage-networks` still applies.
