# The active's rules did not apply to forwarded calls

**Found by** a model, by reading.

**Cause.** The active used the caller that the standby had admitted, with the standby's groups. A stricter network, impersonation rule or
group list could be bypassed through a standby that lacked it.

**Fix.** The active checks the network, resolves the groups and checks the impersonation for each forwarded call, and audits a refusal.

**Tests.** `ForwardingTest.activeAppliesItsOwnRulesToForwardedCalls`; mutation `forwarding-keeps-standby-groups`.

**Limits.** The message has neither the principal nor the token, so the standby still maps the former and verifies the latter.
