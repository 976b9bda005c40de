# Ctrl-C also killed the following forms

- **Found by:** An independent model tester.
- **Symptom:** After Ctrl-C of an evaluation that had used `spawn-link` on servers, up to one later form per link ended with `killed`.
- **Cause:** The main process recovers with its links. The exit signals of the killed processes arrived after the next evaluation had begun.
- **Fix:** A link of the main process records its evaluation. The reason `killed` over a link of the interrupted evaluation ends nothing.
- **Cost:** None; the field fits in padding.
- **Failed attempts:** None.
- **Test:** `tests/cases/language/interrupt_kills_following_form.py`.
