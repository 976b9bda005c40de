# Interrupt discards next cell

- **Found by:** an independent model tester.
- **Symptom:** After an interrupt, the next notebook cell was not evaluated.
- **Cause:** A failure between two evaluations was taken for the result of the next, whose request was dropped.
- **Fix:** Such a failure is printed, and the request stays until the main process has begun it.
- **Cost:** None.
- **Tests:** tests/cases/language/interrupt_discards_next_cell.py
