# One hung disk blocked puts

- **Found by:** An independent model tester.
- **Symptom:** Puts that its node coordinated neither returned nor raised.
- **Cause:** Hashing shared the threads of file I/O, and came before any timeout.
- **Fix:** Hashing has its own threads. A copy that takes over 5 s plus 200 ns per byte also starts on another store.
- **Cost:** One more thread per server.
- **Test:** `tests/cases/datasets/hung_disk_blocks_puts.py`.
