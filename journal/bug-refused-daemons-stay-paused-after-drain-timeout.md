# A drain kept pausing the daemons that no server had memory for

- **Found by:** CI, and a model tester traced it.
- **Symptom:** After `alate drain` had failed, calls took seconds and the link stayed saturated. Under ThreadSanitizer `test_drain_keeps_the_daemons_that_do_not_fit_elsewhere` got no answer in 120 s.
- **Cause:** Every refused process was retried after a fixed second. All were paused at once, waited for their turn to be encoded, and were refused only after the whole transfer.
- **Fix:** `EvictionPacer`: after a refusal, processes at least as large resume without being encoded. They are retried one at a time, with a delay of up to eight times the last attempt, and each success allows one more at a time. Asking the destination for room first was rejected: the source's estimate omits shared values and includes garbage, so a yes could still repeat the transfer forever, and a no could strand a process that fits.
- **Cost:** Memory that is freed at the destination is found later: after up to eight times the duration of one attempt, instead of 1 s.
- **Tests:** `EvictionPacerTest`, and the case `refused_daemons_stay_paused_after_drain_timeout`.
