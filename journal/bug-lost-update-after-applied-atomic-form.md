# The result of an atomic form that `apply` called was no read

- **Found by:** The journal had it as a [limit](bug-lost-update-after-conditional-atomic-form.md).
- **Symptom:** After `(apply box-add! total '(1))`, a store of the result through a setter overwrote a later update with no error.
- **Cause:** The compiler recognized only a direct call.
- **Fix:** It also marks the used result of `apply` of an atomic form. A form that is passed as a value to another procedure is still not followed.
- **Cost:** None.
- **Test:** The case `lost_update_after_applied_atomic_form`.
