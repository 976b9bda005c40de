# `cluster status` showed a started voter as down

- **Found by:** an integration test under ThreadSanitizer.
- **Symptom:** right after `cluster start` without a quorum, the status was "0 of 3 voters up".
- **Cause:** the start ended as soon as the wait for peers was over, while the member's new run was still being synced and so was published as waiting.
- **Fix:** a waiting member is not settled.
- **Cost:** one sync in such a start.
- **Tests:** `LocalMemberTest.VoterWithoutAQuorumIsSettledOnlyOnceItsRunIsSaved` and `test_killed_machines_take_etcd_with_them_and_restart_without_a_quorum`.
