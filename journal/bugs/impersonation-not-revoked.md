# Revoked impersonation continued on open connections

- **Found by:** an independent model tester.
- **Symptom:** a service still acted as a user 40 s after the server knew that the user had left the permitted group.
- **Cause:** only the handshake checked the rule.
- **Fix:** each change of a connection's groups repeats the check, and a refusal closes the connection. Forwarded calls end
  with the standby's connection.
- **Test:** `GroupResolverTest.revokedImpersonationClosesAnOpenConnection`.
- **Cost:** none.
