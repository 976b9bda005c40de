# A restore over a slow link never completed

- **Found by:** a model tester.
- **Symptom:** At 10 Mbit/s each run failed after 66 s, with nothing restored.
- **Cause:** 36 copies shared the link, and each had a fixed timeout.
- **Fix:** The timeouts of a copy and of its chunks restart whenever any copy of an upload between the same two nodes advances. A request for one of the first four chunks is no progress, since a hung disk makes those too. Fewer concurrent copies would only have moved the limit.
- **Test:** `operations/restore_over_slow_link_never_completes`
