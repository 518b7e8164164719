# Reloading the configuration

## Problem

Every change of a rack, proxy user, static group, network or certificate needed a rolling restart of all servers, and SIGHUP stopped a server.
Operators of HDFS expect `dfsadmin -refresh*` and `-reconfig`.

## Options

| Option | Result |
|---|---|
| Each refresh command reloads only its own keys, as in HDFS | Rejected. The file is one unit, so a server would run with a mixture that no file ever held. |
| Journal the configuration | Rejected. Certificates and paths differ by machine, and a journal server does not read edits. Only the racks are journaled, because the deletion rule needs them. |
| Watch the file | Rejected. An editor or a copy tool leaves a valid prefix of a YAML file for a moment. |
| **One reload for every trigger, in two phases** | Chosen. `LiveConfig` merges the `@Reloadable` keys into the running configuration, every listener checks the result, and only then do all apply it. |

The exclude file is the exception: `-refreshUserToGroupsMappings` does not apply it, because another operator may be preparing a decommissioning in it.

## What was not obvious

- **TLS.** Key and trust managers that delegate would have needed no change in the callers, but a resumed session skips both. Each reload
  therefore creates new contexts. Open connections stay, so that a reload cannot end the lease.
- **Groups.** Clearing the cache would drop the last known memberships, which are the fallback while the name service is down. A reload expires
  the entries instead.
- **Open connections.** Impersonation was checked again only when a user's groups changed, so a revoked proxy user kept its connections.
  The rule, the trusted networks and the right to relay are now checked at every tick.
- **SIGHUP.** The launcher ignores it, so that it cannot end a starting JVM. The JVM refuses to handle an ignored signal, so the server first
  sets a harmless native handler. The memory keeper ignores it too. The watchdog's processes already blocked it.
- **Slow parsing.** A file with 5,500 users took 0.4 to 1 s on busy cores, longer than the clients' RPC timeout, so one `-refreshNodes` was repeated
  64 times. Keep-alive bytes would turn an error into a closed connection. Unchanged bytes are now not parsed again, so the repeated call is fast.
- **systemd.** `kill -HUP` as `ExecReload` cannot fail. The unit runs `qjfs admin reload --id`, which may use the server's own certificate.
- **`-refreshNodes` on a standby** is forwarded to the active. The standby reloads first, or it would journal its old racks after a takeover.

`-refreshCallQueue` is refused: no key configures the call queue.
