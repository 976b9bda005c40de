# A message from a procedure of the REPL omitted its read

- **Found by:** An independent model tester.
- **Symptom:** An update was lost if the sender was defined before the first `set!` of the variable that it sends.
- **Cause:** The compiler tracked only the variables that were assigned when it compiled the send.
- **Fix:** It tracks every message that depends on a top-level variable other than a callee.
- **Cost:** Two loads of the read clock and a comparison per such expression.
- **Test:** The case `lost_update_through_repl_message`.
