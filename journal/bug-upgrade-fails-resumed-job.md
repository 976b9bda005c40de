# A job that has put a `column-sum` fails after the upgrade

- **Found by:** an independent model tester.
- **Symptom:** Its rerun under 0.3.0 fails with "already has a different value".
- **Cause:** Stored code names library procedures, and `column-sum` is now compensated.
- **Fix:** None, and none was tried for lack of time.
- **Test:** None. The tester's case needs the executable of 0.2.0.
