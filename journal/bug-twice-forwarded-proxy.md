# A box was freed while a proxy that had been forwarded twice was alive

- **Found by:** An independent model tester.
- **Symptom:** After a partition and the loss of the second forwarder, the box raised node-down for its live home.
- **Cause:** The first forwarder dropped the dead holder's grant after 5 s because it had no silent peer itself, which
  shows nothing about who can reach the home.
- **Fix:** Only a home ends the grants of an exited holder early. A forwarder's grants last 5 minutes.
- **Cost:** An object stays up to 5 minutes if a holder exits before it has registered at the home.
- **Test:** `tests/cases/values/twice_forwarded_proxy.py`.
