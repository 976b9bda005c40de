# A split paste joined two numbers

**Found by** a model tester. **Test:** `language/paste_split_after_tab_joins_numbers`.

A tab counted as pasted only if more input was waiting, so 102, a tab and 103 became 102103 over a slow link. The editor now asks the terminal to mark pastes, and inserts one whole. Evaluating at each pasted line end would leave the end mark for a form that reads its input. Without marks, a tab that completes nothing is inserted.
