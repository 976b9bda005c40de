# A proxy missed the second move of its cell

- **Found by:** An independent model tester.
- **Symptom:** A box moved twice while a client slept. The client's proxy then raised node-down for ever.
- **Cause:** The client recorded the first successor, whose home was gone, and ignored every later one.
- **Fix:** Each successor has a move count, and a higher one extends the chain.
- **Cost:** A varint per reference to a moved cell, and 8 bytes per cell.
- **Test:** `tests/cases/migration/sleeping_client_misses_second_cell_move.py`.
