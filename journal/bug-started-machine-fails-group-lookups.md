# The start of a second machine fails group lookups that worked (open)

- **Found by:** A model tester of [the restart quorum](bug-lone-restarted-machine-omits-client-group-members.md), which caused it.
- **Symptom:** Four of five voters are stopped, and the fifth lists every group. After the start of one more, most lookups raise node-down for 5 minutes.
- **Cause:** `RestartQuorum` on the started machine needs three stores. It does not know that its peer never stopped, and so has missed no join.
- **Fix:** None was coded. The restart quorum stays, because it replaces a silent omission, and this error needs a catalog without a quorum.
- **Test:** The expected failure `started_machine_fails_group_lookups`.
