# A restart adopted an incomplete `--load` program after a second drain

- **Found by:** An independent model tester.
- **Symptom:** A rolling restart moved a program's processes away and back. A later drain left one behind, yet the restart adopted the rest, so that service never ran again.
- **Cause:** The drain's report counted only the processes that had never moved.
- **Fix:** It counts every process of the program that is on its own node. One that is lost with another server is not noticed, as after a crash of that server.
- **Cost:** None.
- **Test:** `tests/cases/catalog/second_drain_skips_load_program.py`
