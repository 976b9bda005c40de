# Emacs truncates long line

- **Found by:** an independent model tester.
- **Symptom:** A list of 1,000 prices from Emacs had 585 elements.
- **Cause:** A terminal in canonical mode cuts a line at 4,095 bytes.
- **Fix:** A form that spans the end of a line of exactly 4,095 bytes raises. The kernel has already discarded the text, and leaving
  canonical mode would take line editing and end-of-file away from `read-line`.
- **Cost:** An intact line of that length is refused too.
- **Tests:** tests/cases/language/emacs_truncates_long_line.py
