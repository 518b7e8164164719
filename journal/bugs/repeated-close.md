# The Go client's `Close` never succeeded

- **Found by:** an independent model tester.
- **Symptom:** after one late report, the file stayed open with length 0.
- **Cause:** that client names its block only in the first `complete`.
- **Fix:** the length is journaled when it is first stated, and later calls use it.
- **Test:** `WriterScenarioTest.repeatedCompleteNeedsNoBlock`.
- **Cost:** one more primitive in an unsuccessful `complete`.
