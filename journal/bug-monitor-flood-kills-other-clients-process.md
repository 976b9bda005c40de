# A flood of monitors from one client killed another client's process

- **Found by:** a CI run under load, as one failure of `test_client_with_more_memory_than_the_server_gets_a_limit_error[remote monitors]`.
  300 repetitions passed. With short pauses of the server, 204 of 240 failed.
- **Symptom:** The monitored process exited with `memory-limit`, although its owner had done nothing.
- **Cause:** Above half of the target's share, `deliver_signal` told the sender to stop, but still added each monitor. Those in transit could exceed the whole share.
- **Fix:** Such a monitor is refused, as a link already was. All 240 repetitions then passed.
- **Cost:** A process that catches the limit error has no monitor of that target, so it gets no `down` for its exit.
- **Test:** `tests/cases/messages/monitor_flood_kills_other_clients_process.py`
