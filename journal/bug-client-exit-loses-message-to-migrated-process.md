# Client exit loses message to migrated process

- **Found by:** an independent model tester.
- **Symptom:** `alate eval` sent to a migrated daemon and exited with status 0, and the message never arrived.
- **Cause:** The exit sampled the held messages once, and took the bounce from the former node for the acknowledgement.
- **Fix:** The exit, also on SIGTERM, loops until no message, reply, exit, kill or unlink is held, bounced, unacknowledged or awaiting
  redelivery to a reachable node. A loss of which the sender has not been told is printed, and makes the exit status 1.
- **Cost:** A program whose last message goes to a paused node ends after the failure timeout instead of 1 s.
- **Tests:** tests/cases/messages/client_exit_loses_message_to_migrated_process.py
