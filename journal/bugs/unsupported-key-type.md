# P-521 certificates passed the check, but no journal connection worked

- **Found by:** an independent model tester.
- **Symptom:** `certificates check` succeeded, and no server became active.
- **Cause:** the JDK validated the certificate, but journal connections use BoringSSL, whose handshake fails with that key.
- **Fix:** loading a server's identity runs a journal handshake in memory, so every unsupported key type is refused with its
  file name. Using the JDK for such keys would not suffice, because the peers must verify the signature too.
  Refusal alone, the first fix, narrowed the promise that EC keys work. So every member uses the JDK if `ca.crt` has a P-521 key.
- **Open:** a P-521 key of another authority is refused. Only giving up BoringSSL for every cluster would change that; it was not tried.
- **Test:** `TlsIdentityTest.loadsOnlyKeysThatJournalConnectionsSupport` and `connectsP521KeysOfP521Authority`.
- **Cost:** one handshake at each start.
