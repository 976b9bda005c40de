# Delayed unlink removes later link

- **Found by:** an independent model tester.
- **Symptom:** A link that was made after the `unlink` of its peer had returned existed at one end only.
- **Cause:** An unlink in transit removed whichever link it found.
- **Fix:** Each `link` has a tag, and an unlink repeats the last tag that its sender has received. The receiver ignores it if it has sent a
  later one.
- **Cost:** Two bytes per link, unlink and monitor on the wire.
- **Tests:** tests/cases/messages/delayed_unlink_removes_later_link.py
