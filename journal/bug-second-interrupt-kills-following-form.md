# After a second Ctrl-C, a link of the first evaluation ended a later form

- **Found by:** A model tester.
- **Symptom:** A form ended with `killed` once a paused server resumed.
- **Cause:** The main process remembered only the latest interrupted evaluation.
- **Fix:** It remembers the last 32.
- **Cost:** None.
- **Test:** `tests/cases/language/second_interrupt_kills_following_form.py`.
