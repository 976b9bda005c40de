# Nonblocking stdin ends repl

- **Found by:** an independent model tester.
- **Symptom:** With a non-blocking stdin, a pause ended the REPL with status 0.
- **Cause:** EAGAIN was taken for the end of the input.
- **Fix:** It polls before it reads.
- **Cost:** One system call per read.
- **Tests:** tests/cases/language/nonblocking_stdin_ends_repl.py
