# A takeover ignored memory

- **Found by:** an independent model tester.
- **Symptom:** a drain restarted jobs on a nearly full server, which killed a daemon there, while another server was empty.
- **Cause:** only a submission checked the user's share.
- **Fix:** a takeover checks it too, and the requester asks another server.
- **Cost:** a job waits while no server has memory for it.
- **Test:** `tests/cases/tasks/job_takeover_ignores_memory.py`.
