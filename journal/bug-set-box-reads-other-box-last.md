# set-box! read another box after the later operands

- **Found by:** An independent model tester.
- **Symptom:** `(set-box! spent (- (unbox balance) (withdraw-amount! 30)))` stored 0 in place of 30.
- **Cause:** The form is atomic if both boxes are the same, so the read was delayed, also if they were not.
- **Fix:** The boxes are compared first, and another box is read in its turn.
- **Test:** The case `set_box_reads_other_box_last`, and `tests/scheme/language/random_programs_test.scm`.
