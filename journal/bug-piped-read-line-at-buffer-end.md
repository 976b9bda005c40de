# Piped read line at buffer end

- **Found by:** an independent model tester.
- **Symptom:** `(read-line)` returned "", and the data line ran as code.
- **Cause:** The form was evaluated before its line feed arrived.
- **Fix:** The port then skips that blank remainder when it reads. Waiting for the line feed would stall a driver that sends none.
- **Cost:** None.
- **Tests:** tests/cases/language/piped_read_line_at_buffer_end.py
