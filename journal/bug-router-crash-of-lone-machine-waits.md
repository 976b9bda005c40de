# A lone machine waited for the operator after a crash of its router

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts. One of those had caused it.
- **Symptom:** It had no quorum although its nodes had never stopped.
- **Cause:** Each new router counted as a restart.
- **Fix:** A router that starts before any node records the count of etcd's runs. One that starts beside running nodes and finds a later run does not wait.
- **Test:** `operations/router_crash_of_lone_machine_waits_for_operator`
