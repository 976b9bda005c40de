# Busy channel drops error reports

- **Found by:** an independent model tester.
- **Symptom:** 16 of 40 uncaught errors were never printed while another process streamed results to the client.
- **Cause:** A report was dropped silently if the channel was congested.
- **Fix:** Reports have their own limit of 1 MiB in transit per client. Beyond it they are counted, and the count is printed.
- **Cost:** None.
- **Tests:** tests/cases/messages/busy_channel_drops_error_reports.py
