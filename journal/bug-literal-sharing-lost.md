# A literal sentinel lost its identity in a send

- **Found by:** An independent model tester.
- **Symptom:** A task found no element that was `eq?` to the literal that its own procedure returned.
- **Cause:** A send copied the literal that data reached, while the code kept referring to the original.
- **Fix:** A send that has copied a literal lists the constants of the code that it reaches, and repeats the copy with
  those left in place. A large segment that points to one is sent with its literals.
- **Cost:** Such a literal arrives read-only. A send with both literals and closures traverses its code.
- **Later fix:** The search stopped at a segment that had no closure of its own. It now follows that segment's cached pointers into
  segments that reach one. A first version traversed the objects instead, which took 65 ms per send for 500,000 elements.
- **Tests:** The cases `literal_sharing_lost` and `literal_sharing_lost_in_nested_frozen_value`.
