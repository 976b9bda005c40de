# Ctrl-C also killed the following forms

- **Found by:** An independent model tester.
- **Symptom:** After Ctrl-C of an evaluation that had used `spawn-link` on servers, up to one later form per link ended with `killed`.
- **Cause:** The main process recovers with its links. The exit signals of the killed processes arrived after the next evaluation had begun.
- **Fix:** An exit signal names the evaluation of its sender. The reason `killed` from a process of the interrupted evaluation ends nothing.
- **Cost:** Two bytes per exit signal.
- **Failed attempts:** Recording the evaluation in the link [hid later kills](bug-interrupt-hides-later-kill-of-link.md).
- **Test:** `tests/cases/language/interrupt_kills_following_form.py`.
