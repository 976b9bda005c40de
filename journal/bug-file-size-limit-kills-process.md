# A write beyond `ulimit -f` killed the OS process

- **Found by:** an independent model tester, by reading the code.
- **Symptom:** One program's large file ended every process of its node.
- **Cause:** SIGXFSZ had its default action.
- **Fix:** It is ignored, so the write raises a file error.
- **Test:** `test_write_beyond_the_file_size_limit_raises`
