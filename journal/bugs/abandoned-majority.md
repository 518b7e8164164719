# Open: a majority from before a forced claim can serve again

- **Found by:** a model, by reading.
- **Symptom:** a claim is forced on replacement machines. If those stop and a majority of the previous machines returns, it elects an
  active that lacks the changes since the claim.
- **Why no fix exists:** none of the running servers has received a message since the claim. Their state equals that after an ordinary
  outage, in which they must resume service.
- **Test:** `ForgottenIncarnationScenarioTest.majorityOfTheAbandonedIncarnationElectsNoActive`, an expected failure.
