# Exit reason copied per link

- **Found by:** an independent model tester.
- **Symptom:** A process with 20,000 remote links and a reason of 56 KB took 1.8 GiB when it failed.
- **Cause:** The reason was encoded per link, and no limit applied to exits in transit.
- **Fix:** With 64 or more links and monitors, all share one blob. Once an eighth of `--max-memory` is in transit to a node, reasons of over
  1 KB for it become `memory-limit`.
- **Cost:** Reasons beyond that limit are lost.
- **Tests:** tests/cases/messages/exit_reason_copied_per_link.py
