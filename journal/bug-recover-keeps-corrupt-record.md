# A recovery kept a corrupt record

- **Found by:** an independent model tester.
- **Symptom:** After one flipped byte and `cluster recover`, `(datasets)` raised for good, and the catalog did not start after the next crash.
- **Cause:** The recovery verified no record.
- **Fix:** It removes and lists the corrupt ones (`corrupt_records.h`). The adoption restores file records from the commit markers, now also
  when only one of a job's files is missing.
- **Cost:** The recovery starts etcd once more and reads every record. A corrupt record without a marker, such as a running job or a drop, is lost.
- **Test:** `recover_keeps_corrupt_record.py` and `recover_loses_job_with_corrupt_record.py` in `tests/cases/catalog`.
