# After Ctrl-C, a later kill of a linked process was not reported

- **Found by:** A model tester of [an earlier fix](bug-interrupt-kills-following-form.md), which caused it.
- **Symptom:** An interrupted evaluation had linked to an older process. When that was killed later, the REPL was not told.
- **Cause:** That fix ignored `killed` on every link of the interrupted evaluation, whichever evaluation the peer belonged to.
- **Fix:** The exit signal says which scope was killed, and only that one is ignored.
- **Cost:** Two more bytes in an exit signal.
- **Failed attempts:** None.
- **Test:** `tests/cases/language/interrupt_hides_later_kill_of_link.py`.
