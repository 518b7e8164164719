# The audit log omitted some failures, and showed others as successes

- **Found by:** an independent model tester.
- **Symptom:** a denied `haadmin` transition, a refused impersonation and changes with invalid arguments had no line. A
  rename that returned false had the line of a successful one.
- **Cause:** only the request pipeline reported calls, it treated a change that did not parse as a read, and it passed no
  result.
- **Fix:** the observer gets every change with its result, and the router and the handshake report their denials. A false
  result is logged in the field `error`, because a new field would need a new format of the audit buffer.
- **Test:** `AuditFailuresTest`.
- **Cost:** one small allocation per change.
