# A flood of monitors from one client killed another client's process

- **Found by:** a CI run under load, as one failure of `test_client_with_more_memory_than_the_server_gets_a_limit_error[remote monitors]`.
  300 repetitions passed. With short pauses of the server, 204 of 240 failed.
- **Symptom:** The monitored process exited with `memory-limit`, although its owner had done nothing.
- **Cause:** Above half of the target's share, `deliver_signal` told the sender to stop, but still added each monitor. Those in transit could exceed the whole share.
- **Fix:** While a sender holds 256 such monitors, its others are refused.
- **Failed attempt:** Refusing all of them [lost the `down` of bystanders](bug-retried-monitor-is-dropped-silently.md).
  So did a count that `demonitor` did not lower, which a model tester showed with `monitor_after_demonitors_is_dropped`.
- **Cost:** A flooding process that catches the limit error gets no `down` for its refused monitors. Those within 200 ms of the error raise no second one.
- **Still open then** (closed in [watches.md](watches.md))**:** The same tester found these, and no fix was coded. A refused monitor reports node-down to the flooder if the target migrates, because no move confirms it.
  And hundreds of senders together still kill the target. The expected failures are `refused_monitor_reports_false_node_down` and `many_monitor_floods_kill_other_clients_process`.
- **Test:** `tests/cases/messages/monitor_flood_kills_other_clients_process.py`
