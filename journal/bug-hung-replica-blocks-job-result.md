# One hung replica blocked `job-result`

- **Found by:** An independent model tester.
- **Symptom:** Reads did not return although two replicas were healthy.
- **Cause:** The next replica was tried only after a failure, and a read had no timeout.
- **Fix:** HedgedRead starts the next source when a node is silent for 0.2 s or a disk for 2 s. Slowness alone starts
  none, which would multiply the transfers of an overloaded cluster. A disk that is silent for 60 s fails the read or
  repair.
- **Cost:** A stalled source can cause a second transfer.
- **Test:** `tests/cases/datasets/hung_replica_blocks_job_result.py`.
