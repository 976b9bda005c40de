# Recv limit error drops message

- **Found by:** an independent model tester.
- **Symptom:** A `recv` that raised a limit error lost its message, also a `down` or an acknowledged one.
- **Cause:** The mailbox removed the message before it allocated the copy and its entry.
- **Fix:** It allocates first. Only a message that can never be decoded is removed by an error.
- **Cost:** None.
- **Tests:** tests/cases/messages/recv_limit_error_drops_message.py
