# A short list of callbacks loses identity (open)

Found by a tester (a model). A remote `box-update!` fails to delete a procedure by `eq?` within 1,820 stores to a list of 20.

Probable cause: `split_content` does not split procedures, hash tables or promises off, so each retains a replaced list until the limit on references between stores applies.

No fix was attempted, for lack of time.

Test: `short_callback_list_loses_identity`.
