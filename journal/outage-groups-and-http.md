# Two findings of the second independent check

## Remote groups of a local account

A server that started while SSSD was down took a local account's local groups for all of them, so a remote group stopped denying.

| Option | Assessment |
|---|---|
| Resolve the group of each denying entry | Not built. A permission check cannot wait for a lookup, and a group that exists only in the configuration would deny everyone. |
| Store the last memberships | Added later (`StoredGroups`). Alone, it misses an empty disk and a user who is first seen during the outage. |
| Require evidence that the remote service answers (`OutageAwareGroups`) | Chosen. The evidence is any remote group that resolves. |

Where `nsswitch.conf` names SSSD but nobody has a remote group, a local account is therefore always denied by a denying group outside
`/etc/group`. With two remote services, one that answers hides the outage of the other, except from the stored memberships. Only unit tests cover this.

## Idle connections to the HTTP port

At its limit of 512 the JDK's server closes new connections, so idle ones made `/ready` fail.

| Option | Assessment |
|---|---|
| Shorter timeouts | Not built. The properties also apply to the admin port, and a client need only reconnect. |
| A proxy in front of the JDK's server | Not built. `/fsck` needs the caller's address. |
| `HttpListener`: one request per connection, and the oldest idle one gives way | Chosen. The port has no request bodies, so it needs little of HTTP. |

## Idle connections to the other ports

| Port | Before | Now |
|---|---|---|
| Admin | The JDK's server: 512 idle connections or 256 incomplete handshakes made every call fail. | `HttpListener` with TLS, request bodies and persistent connections. It never closes a running call. |
| Journal | No limit but the handshake's timeout of 10 s, so the log could run out of descriptors | At most 256 handshakes |
| Client and storage | Silent connections excluded the other users of their address for a minute, and idle ones of many users filled the port for an hour. | A new connection replaces one of them. |

On the first two and the HTTP port, the address with the most idle connections loses its oldest. Closing the oldest of all would let
one address abort every handshake.
