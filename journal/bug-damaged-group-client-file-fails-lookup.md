# A flipped bit in `group_clients` failed lookups

- **Found by:** A model tester. It is a regression of 43f92ca7.
- **Symptom:** After a restart with a flipped bit in a client's id, `group-members` raised node-down for that client's groups.
- **Cause:** The file had no checksum, so the server restored a client that never existed.
- **Fix:** The file starts with an XXH3 checksum. A server logs and ignores a file that fails it, and gets the entries from the other machines.
- **Cost:** 8 bytes. No release has written the former format.
- **Test:** `damaged_group_client_file_fails_lookup.py` in `tests/cases/messages`.
