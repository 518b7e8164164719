# Configuration and TLS between servers

## Binding YAML to records

Errors must name the key and the line, also for checks that span several keys.

| Option | Assessment |
|---|---|
| Jackson's YAML mapper | Not built. Merging defaults and `--set` needs its tree model, which has no line numbers and infers types: `cluster-id: 007` would be a number. |
| SnakeYAML's nodes and a small binder over record components | Chosen. Nodes keep their lines, and each value is parsed by its key's type. A new key is one record component. |

Of 31 variants of the example file (line endings, encodings, typing errors), 17 gave the expected result
and 14 were rejected with exit code 2: invalid IDs, invalid YAML, an empty value and an empty file. None
was misread.

## Who is a cluster member

| Option | Assessment |
|---|---|
| Any certificate from the authority | With a site-wide authority, every web server could write to the journal. |
| Host names from the configuration | A new machine or administrator would need a restart of every server first. |
| `OU=CLUSTER-ID` in the subject, or a listed subject | Chosen. Generated certificates need no configuration; foreign ones fail closed. |

In release 0.1.0 any member's key gave full control. A role in the certificate would have required new
certificates everywhere. Generated subjects already contain the server ID, so the role now comes from the
configuration instead. The subjects of another authority at first kept every role until `tls.subjects` named
them, so by default a journal server's key could force a claim. Requiring that key would stop every such cluster
at the upgrade. The role now comes from the CN if it is `admin`, a server ID or a configured host. Only other
subjects need the key, and `qjfs certificates check` finds them before a restart.

## `format` must not be used for a replacement

Only `format` creates a journal that claims to have lost nothing. Used on a replaced disk, it hides the
loss from the rule that stops claims after too many losses. So `format` refuses if a reachable journal
server has promised an epoch. It cannot detect a cluster whose servers are all down.

A rehearsal of the installation found the opposite mistake. We wiped a trial cluster and formatted it
again with the same ID. The marks on tmpfs had survived, so all three journal servers reported lost data
and no server became active. `format` now refuses while a mark exists, and names the file.
