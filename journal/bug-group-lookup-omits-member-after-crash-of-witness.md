# `group-members` omitted a member after a crash in a partition

- **Found by:** a model tester.
- **Symptom:** With four machines, the list lacked a live member whose join had returned.
- **Cause:** A lookup did not count a machine that refused connections, so its majority no longer intersected the half that knew of the join.
- **Fix:** That change is reverted. Restricting it to two machines would still take a firewall that rejects connections for a crash.
- **Cost:** [Lookups raise](bug-group-lookup-fails-on-two-machines.md) for up to 5 minutes after the crash of one of two machines.
- **Test:** `tests/cases/messages/group_lookup_omits_member_after_crash_of_witness.py`
