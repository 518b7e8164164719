# A user with a nameless group ID lost all groups at the first failed lookup

- **Found by:** an independent model tester.
- **Symptom:** the user was denied after 21 s of a name service outage instead of 10 minutes.
- **Cause:** one marker stood both for a nameless group and for an unresolved user, so the failure did not look new.
- **Fix:** a nameless group adds a second marker. The first stays, because an active of an earlier release must understand
  the groups of a forwarded call. A result that falls back also expires with the fallback time; it had been cached for five
  more minutes.
- **Test:** `GroupResolverTest.userWithANamelessGroupKeepsGroupsUntilTheFallbackTimeEnds`.
- **Cost:** none.
- **Failed attempt:** at first the second marker counted as a new uncertainty when an outage ended, so the user stayed denied.
  A second model tester found this. No lookup now falls back to an unresolved user
  (`userWithANamelessGroupRegainsGroupsAfterAnOutage`).
