# A split paste joined two numbers

**Found by** a model tester. **Test:** `language/paste_split_after_tab_joins_numbers`.

A tab counted as pasted only if more input was waiting, so 102, a tab and 103 became 102103 over a slow link. The editor now asks the terminal to mark pastes, and inserts one whole. Evaluating at each pasted line end would leave the end mark for a form that reads its input. Without marks, a tab that completes nothing is inserted.

A model tester found that the marks broke a paste into the search of the history (`language/paste_in_history_search_inserts_marks`). Ctrl-R now turns them off until the next prompt, and the case follows that mode as a terminal does.
