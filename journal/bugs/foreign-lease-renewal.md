# Any user could renew another user's lease

**Found by** an independent model tester, by reading. A user who knew a client's name could keep its files open for ever.

**Cause.** Lease timers were keyed by the client name alone, although a lease is bound to its user.

**Fix.** The key includes the user. Leases of releases up to 0.2.0 name none, and are renewed by name.

**Tests.** `LeaseExpiryTest`; mutation `lease-renewal-by-name`.
