# Running every mutation before release 0.4.0

CI only checks that each patch applies, and many had never run. `testing/mutations/run` rebuilds every dependent module for each patch, which did not fit the
shared machine. So we compiled only the patched files, put them first on the class path, and ran each patch's tests until their first failure. That took 5 to 50 s for
most patches. 302 ran on 02c8b968, and the changed and remaining ones on 1758f697 or later.

Six of the first 315 failed:

| Patch | Result | Cause | Change |
|---|---|---|---|
| `handover-after-any-retry`, `subtree-charges-unrelated-changes` | Did not compile | They only added a line, so they applied anywhere, and edits had moved them. | They replace a line, and `--check` requires that. |
| `lease-renewed-by-refused-append` | Did not compile | The added code used a field that had moved. | Rewritten |
| `purge-copy-count` | Not caught | It had been moved to an equal line with another meaning. | It changes the number of confirmations again. |
| `recovery-journaled-length` | Not caught | Its test had a restarted holder, which another rule rejects. | A new test has a running holder that has lost bytes. |
| `recount-trusts-estimated-count` | Not caught | The model's default seeds did not reach the case. | A direct test |

None was a bug of the product. **All 425 patches are now caught.** Two are caught by a timeout, which a busy machine could also cause:
`impersonation-not-revoked` and `pool-long-turn`.

`--check` still does not notice a patch that applies but does not compile.
