# Ctrl-C at the end of a form killed the next form

- **Found by:** An independent model tester.
- **Symptom:** The next form ended with the exit reason `killed`: 193 times for 300 interrupts of forms that had a link and ended
  near the evaluator's poll.
- **Cause:** The main process left the evaluation's scope while that was being killed. The kill, or a linked process's exit,
  reached it later.
- **Fix:** The interrupt and the end of the form race for one lock. If the form ends first, the interrupt is ignored; otherwise
  the main process waits in the scope for its kill.
- **Cost:** None.
- **Test:** `test_interrupt_at_the_end_of_a_form_spares_the_next_form` in `tests/integration/test_evaluation.py`.
