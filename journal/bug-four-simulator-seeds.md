# Four of 100,000 simulator seeds fail

- **Found by:** The simulator, with seeds 300,000 to 399,999 at commit 6409062a.
- **Symptom:** 321262 and 385728: a job operation failed although its caller had a quorum. 354234: a watch waited for an unreachable process for 5 s. 358478: an unused blob or cell remained.
- **Cause:** Not traced.
- **Fix:** None yet.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** None.
