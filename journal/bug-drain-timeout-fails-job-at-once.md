# --drain-timeout failed a job at once

**Found by** a model tester. **Test:** `operations/drain_timeout_fails_job_at_once`.

With the option, SIGTERM took another path, which returned as soon as the drain was blocked and never asked whether a job needed the node. There is now one path, and the option is its deadline.
