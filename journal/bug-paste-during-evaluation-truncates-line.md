# Paste during evaluation truncates line

- **Found by:** an independent model tester.
- **Symptom:** A long line that was pasted during an evaluation was cut.
- **Cause:** See bug-emacs-truncates-long-line.md.
- **Fix:** A form that spans the end of a line of exactly 4,095 bytes raises. The kernel has already discarded the text, and leaving
  canonical mode would take line editing and end-of-file away from `read-line`.
- **Cost:** An intact line of that length is refused too.
- **Tests:** tests/cases/language/paste_during_evaluation_truncates_line.py
