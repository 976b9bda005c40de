# Exited client monitor hides daemon error

- **Found by:** an independent model tester.
- **Symptom:** The uncaught error of a daemon was not logged if a program that had exited had monitored it.
- **Cause:** The monitor stayed at its target, and counted as an observer.
- **Fix:** A client withdraws its monitors when it exits, and a watcher on a node that is down or on a client that has long been silent is
  no observer.
- **Cost:** None.
- **Tests:** tests/cases/messages/exited_client_monitor_hides_daemon_error.py
- **Not fixed:** for about a minute after a client is killed with SIGKILL, a server that does not watch it may still count its monitors.
  `killed_client_monitor_hides_daemon_error` is an expected failure. No fix was attempted.
