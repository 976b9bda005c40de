# Client wake before network loses output

- **Found by:** an independent model tester.
- **Symptom:** A client that woke and exited before its network returned lost the output that servers had buffered, and exited with 0.
- **Cause:** The flush at exit skipped unreachable servers and ignored failed requests.
- **Fix:** It repeats those requests while `may_reconnect` holds, as sends do.
- **Cost:** A client without a network exits up to 30 s after it wakes.
- **Tests:** tests/cases/output/client_wake_before_network_loses_output.py
