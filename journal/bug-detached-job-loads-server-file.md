# Detached job loads server file

- **Found by:** an independent model tester.
- **Symptom:** A detached job loaded a file of the same name from the server's directory.
- **Cause:** The search for a source file also consulted the server's disk.
- **Fix:** A job, and the replay after a migration, search only the bundled files.
- **Cost:** None.
- **Tests:** tests/cases/language/detached_job_loads_server_file.py
