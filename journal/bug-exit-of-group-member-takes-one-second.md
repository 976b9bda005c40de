# A client with a member of a group took 1 s to exit

- **Found by:** A model tester.
- **Symptom:** Each such script ended 1 s late.
- **Cause:** It deleted its records after its node had stopped, and waited for the whole timeout.
- **Fix:** `Node::stop` deletes them while the node still runs.
- **Tests:** The case `exit_of_group_member_takes_one_second`.
