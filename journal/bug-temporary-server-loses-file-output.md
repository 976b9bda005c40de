# Temporary servers lost unflushed files

- **Found by:** An independent model tester.
- **Symptom:** With `--nodes N`, a file that a task had left open was empty after exit status 0.
- **Cause:** The servers are killed with SIGKILL.
- **Fix:** An exiting client has the servers flush its files, or all files if they are temporary, and reports failures.
- **Cost:** None.
- **Test:** `tests/cases/output/temporary_server_loses_file_output.py`.
