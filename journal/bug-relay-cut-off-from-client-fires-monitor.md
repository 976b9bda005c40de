# A relay that lost its path to a client caused a false node-down

- **Found by:** A model tester.
- **Symptom:** A monitor between two clients fired although both reached two other machines.
- **Cause:** The relay confirmed its route while its connection existed, which is for 2.5 s after a stall.
- **Fix:** It refuses a check or search once the kernel has retransmitted twice and has had no acknowledgement for 0.5 s.
- **Cost:** One system call per check.
- **Tests:** The case `relay_cut_off_from_client_fires_monitor`.
