# A spawned process called an outdated procedure in a remote box

- **Found by:** A model developer.
- **Symptom:** After a `define`, a new process got the old result of a procedure that a task had stored.
- **Cause:** Only tasks got the fingerprints of the replaced definitions.
- **First attempt, reverted:** The child got them too, and read each such box before its thunk. A model tester showed that after an unrelated `define` it fetched 200 MB that it never used and waited for a paused node, and that it raised forever once the first definition was restored.
- **Second attempt:** The child checked at its first read. That removed the fetch, but raised for current content that was stored after a replaced definition had been restored. A sound check needs the box's version at the time of the spawn, which only its home has.
- **Third attempt, replaced:** The sender asked the home, and raised. That failed `reverted_define_blocks_spawned_process`, which spawns while the box is outdated.
- **Fix:** After a redefinition, the first message or spawn that reaches a top-level box of another node sends the fingerprints to that home,
  which returns the version of each outdated box and no content. A message raises. A new process, and its descendants, raise if they read that version.
- **Cost:** One round trip per home and redefinition, of at most 1 s, and a search of the heap: 12 ms with 15,000 boxes. A message with an outdated
  box asks each time. The request is an existing kind.
- **Tests:** `redefinition_misses_spawn_with_remote_box`, `redefinition_misses_message_with_remote_box` and
  `tests/scheme/cluster/outdated_procedures_test.scm`. The cases `spawn_after_define_fetches_all_remote_boxes`, `spawn_after_define_waits_for_paused_home` and `reverted_define_blocks_spawned_process` cover the regressions.
- **Still open:** `redefinition_misses_box_on_paused_node`. After the timeout the box counts as current.
  `redefinition_misses_send_in_remote_box_update`: that procedure runs in a process at the home, which has no record of the definitions. No attempt was coded for that.
- **Later fix:** A send or spawn in a `box-update!` did not ask, because an update may not block. This request is now allowed there: it has a timeout, and the home
  takes no lock for it. The other writers of the updated box wait for it too. The tests are `redefinition_misses_send_in_box_update` and `send_in_box_update_with_paused_home`.
- **Failed attempt for the paused node:** A message, but not a spawn, raised if no home had answered. That passed the case and `spawn_after_define_waits_for_paused_home`.
  But after an unrelated `define`, the `send` of a box with a number raised while its home was paused. The sender cannot tell the two contents apart, so the
  check would have to travel in the message and run at the receiver's read. That was not coded.
