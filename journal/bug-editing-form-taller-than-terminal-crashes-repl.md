# Editing a tall form crashed the REPL

**Found by** a model tester. **Test:** `language/editing_form_taller_than_terminal_crashes_repl`.

libedit's display buffer has the terminal's height, and a cursor movement in taller text leaves its row beyond that. The editor now tells libedit before each key that the terminal is taller than the text. Binding the printable keys to a full refresh would miss non-ASCII keys and the cursor movement itself. My first attempt set the height before `el_gets`, which resets it. Moving to a row that has scrolled out of the window still draws wrongly.
