# A failed task's buffer overwrote a file that its caller had rewritten

- **Found by:** An independent model tester.
- **Symptom:** A task raised inside `call-with-output-file`. Its caller, on another node, rewrote the file and later
  read the task's text.
- **Cause:** The result arrived before the 5 ms delay of the flush thread had passed.
- **Fix:** A node flushes the recently written regular files of a client or user before one of its tasks ends or is
  submitted, and before one of its processes sends a signal or a spawn to another node. A process that learns of the
  failure by polling a shared cell, or that cancels the writer, can still rewrite the file within those 5 ms.
- **Cost:** One system call per such event that follows a file write.
- **Test:** `failed_task_overwrites_rewritten_file.py` and `failed_process_overwrites_rewritten_file.py` in
  `tests/cases/output/`.
