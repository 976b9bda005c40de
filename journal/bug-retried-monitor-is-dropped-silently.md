# A monitor that followed a limit error was refused with no error

- **Found by:** Model testers of the first fix for [a flood of monitors](bug-monitor-flood-kills-other-clients-process.md), which caused it.
- **Symptom:** A bystander's `monitor` of a flooded target returned a ref, and no `down` came for the target's exit.
- **Cause:** That fix refused every monitor of such a target, and `stop_process` takes a stop within 200 ms of the previous one for a repetition.
- **Failed attempt:** A new monitor of the target that had caused the previous error ended that interval. It missed a second flooded target,
  and a monitor after a flood of messages raised that flood's error again.
- **Fix:** Only the monitors of a sender that itself floods the target are refused.
- **Cost:** A count for each of up to 1,024 senders, while the target is flooded.
- **Still open then** (closed in [watches.md](watches.md))**:** From reading the code, a `link` to a flooded target within 200 ms of a limit error is refused with no second error. It has no case.
- **Tests:** `retried_monitor_is_dropped_silently`, `monitor_of_second_flooded_target_is_dropped` and `monitor_repeats_limit_error_of_send`.
