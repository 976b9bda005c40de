# A flood of monitors from one client killed another client's process

- **Found by:** a CI run under load, as one failure of `test_client_with_more_memory_than_the_server_gets_a_limit_error[remote monitors]`.
  300 repetitions passed. With short pauses of the server, 204 of 240 failed.
- **Symptom:** The monitored process exited with `memory-limit`, although its owner had done nothing.
- **Cause:** Above half of the target's share, `deliver_signal` told the sender to stop, but still added each monitor. Those in transit could exceed the whole share.
- **Fix:** After 256 such monitors of one sender, its others are refused.
- **Failed attempt:** Refusing all of them [lost the `down` of bystanders](bug-retried-monitor-is-dropped-silently.md).
- **Cost:** A flooding process that catches the limit error gets no `down` for its refused monitors. Those within 200 ms of the error raise no second one.
- **Test:** `tests/cases/messages/monitor_flood_kills_other_clients_process.py`
