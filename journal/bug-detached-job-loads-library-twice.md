# A detached job loaded an unchanged library again

- **Found by:** An independent model tester.
- **Symptom:** A file that the job loaded at run time reset the library's state.
- **Cause:** The job's copy has a path relative to the client's directory, so the same file under its absolute path
  counted as another library.
- **Fix:** A file is the same library if it has the text of a source whose recorded path names no file on this node.
- **Cost:** None.
- **Test:** `tests/cases/language/detached_job_loads_library_twice.py`.
