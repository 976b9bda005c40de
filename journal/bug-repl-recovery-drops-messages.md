# Repl recovery drops messages

- **Found by:** an independent model tester.
- **Symptom:** Messages to the REPL vanished, with no error, while a linked process crashed.
- **Cause:** A process with a pending exit discarded messages, but the REPL recovers from that exit.
- **Fix:** It keeps them, and its `recv` takes none until it has recovered. `send/ack`, `call` and `process-info` treat it as live.
- **Cost:** None.
- **Tests:** tests/cases/messages/repl_recovery_drops_messages.py
