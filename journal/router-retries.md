# Retries through Apache's Router

## Problem

A Router sends each attempt of a client's call under a new call ID of its own, so the retry table missed it. With 32 threads,
four kills of a Router gave 11 wrong results, and four kills of the active gave 7. HDFS had none: it reads the client's IDs from the
caller context.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where the IDs are replaced | In the request decoder. The retry table, forwarding and the hold of calls then need no second identity. | In the retry table only: a standby would never see a Router's call return, and so never forward it. |
| Who is trusted | A user of `security.proxy-users`, from its networks, without a token | A second list as in HDFS: the wrong answer would stay until the operator found it. |
| Which fields count | Only those at the start of the context, in the Router's order | The first occurrence anywhere, as in HDFS: a proxy user such as Hive may pass on text that its user chose. |
| Retry count | Unknown, like the Go client's: an equal request gets the outcome for two minutes of service. | 0, which the Router sends: a declared first attempt is executed even if its outcome may have been evicted. |
| A recorded `RetriableException` | The next attempt is executed. | Repeating it, as for the Go client: a Java client resends the same call ID, and would fail. |
| Forwarded contexts | A new message type, from feature level 1 | A new version of the channel, with which an upgrade has no forwarding |

With these, `RouterTest` had no wrong result and no failed call with 32 threads, through four kills of a Router and four of the active.

## A Router that nobody has configured

At first the IDs, too, counted only for proxy users. With simple authentication a Router works without that setting, so the default
applied changes twice. The restriction protected nothing: a client writes any IDs that it likes into the frame, and the retry table's key
includes the authenticated user. The IDs now count for everyone, and only the address needs trust. Refusing such a Router's changes was
rejected, because it would stop sites that run one. The price: an application that sets a Router's exact fields as its own context, and keeps them,
declares each repetition of a request within two minutes a retry.

## Surprises

- Without Kerberos, a Router connects as the client's user unless **its own** configuration has `dfs.namenode.ip-proxy-users`. The
  generated files now set that key.
- Subtree checks are keyed by their caller. With a context in the caller, an attempt through another Router would have restarted the walk.

## Limits

- Attempts through a Router have no order. One that is delayed until its client has given up on `RetriableException` is still executed.
- With secure storage nodes, the storage port refuses the Router's principal. It needs the client files there.
