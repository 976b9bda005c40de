# `raise-continuable` did not return in the update of a shared box

- **Found by:** An independent model tester.
- **Symptom:** Once a box had been sent, a handler that returned a value to the procedure of `box-update!` caused an error.
- **Cause:** The update unlocked the box and passed every object on with `raise`.
- **Fix:** If the handler returns, the box is locked again, and the update continues if the content is unchanged.
- **Cost:** One more closure per update.
- **Limits:** The update raises if the box was written during the handler, since its procedure may run only once. It also still
  raises if the home is another node: the handler is in the caller, and the protocol has no way to resume the update. That was not attempted.
- **Tests:** `shared_box_update_refuses_continuable_raise` in `tests/cases/cells`; `remote_box_update_refuses_continuable_raise` is an
  expected failure.
