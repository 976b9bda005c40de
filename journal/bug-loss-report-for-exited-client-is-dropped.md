# The report of a lost message was dropped if its client had ended

- **Found by:** A model tester, in the [fix for untold senders](bug-lost-send-is-silent-in-timed-recv.md).
- **Symptom:** The loss appeared nowhere.
- **Cause:** The report went to the sender's client, whatever its state.
- **Fix:** The node always logs it too. The case still failed in one of five runs. The first guess, a client that was just ending, was wrong: a router ends with its last node, and reported that exit only to a frame that arrived meanwhile. The backlog then waited for 6 minutes. An ending router now tells the last remote server that sent to each exited node.
- **Tests:** The case `loss_report_for_exited_client_is_dropped`.
