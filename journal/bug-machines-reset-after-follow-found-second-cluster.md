# Machines that were reset after `recover --follow` made a second cluster

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts.
- **Symptom:** A name got another value there.
- **Cause:** A reset recorded the former store only if it had a cluster id.
- **Fix:** A previous id counts too. A new disk knows of no cluster, so the manual keeps the order of starts for it.
- **Test:** `operations/machines_reset_after_follow_found_second_cluster`
