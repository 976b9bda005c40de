# A monitor that followed a limit error was refused with no error

- **Found by:** A model tester of [the refusal of flooding monitors](bug-monitor-flood-kills-other-clients-process.md), which caused it. Links had the same fault.
- **Symptom:** An immediate retry of `monitor` returned a ref, and no `down` came for the target's exit.
- **Cause:** `stop_process` takes a stop within 200 ms of the previous one for a repetition.
- **Fix:** A new link or monitor of the target that caused the previous error ends that interval.
- **Cost:** 16 bytes in each process extension.
- **Test:** `retried_monitor_is_dropped_silently`.
