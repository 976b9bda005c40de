# A spawned process called an outdated procedure in a remote box

- **Found by:** A model developer.
- **Symptom:** After a `define`, a new process got the old result of a procedure that a task had stored.
- **Cause:** Only tasks got the fingerprints of the replaced definitions.
- **First attempt, reverted:** The child got them too, and read each such box before its thunk. A model tester showed that after an unrelated `define` it fetched 200 MB that it never used and waited for a paused node, and that it raised forever once the first definition was restored.
- **Second attempt:** The child checked at its first read. That removed the fetch, but raised for current content that was stored after a replaced definition had been restored. A sound check needs the box's version at the time of the spawn, which only its home has.
- **Tests:** `redefinition_misses_spawn_with_remote_box` is an expected failure. The cases `spawn_after_define_fetches_all_remote_boxes`, `spawn_after_define_waits_for_paused_home` and `reverted_define_blocks_spawned_process` cover the regressions.
- **Also open:** `redefinition_misses_message_with_remote_box`. A message has no field for the fingerprints; no fix was attempted.
