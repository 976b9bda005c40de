# The catalog replaces one learner after another

- **Found by:** The fault test, on 150 nodes with slow disks.
- **Symptom:** After a disk fault the catalog had four voters for six minutes, and each `cluster restart` took 130 s.
- **Cause:** A learner fell silent for over 2 s while it installed its snapshot. The leader replaced it at once by a spare, which did the same.
- **Fix:** A learner that is catching up may be silent for 30 s, as a voter may. In the same run, one was then silent for 9 s and promoted.
- **Cost:** If a learner dies while it catches up, the next one is added 30 s later.
- **Failed attempts:** None.
- **Test:** `VoterPlannerTest.LearnerThatIsCatchingUpOutlastsABriefSilence`.
