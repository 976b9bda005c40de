# An abandoned port overwrote a rewritten file

- **Found by:** An independent model tester.
- **Symptom:** An error left a port open. The program wrote the file again, and a later collection or the exit flushed
  the old bytes over it.
- **Cause:** A buffer could stay unwritten for any time, and was then written at its old offset.
- **Fix:** A thread flushes each buffer within 5 ms, which also covers a rewrite from another node. Opening a file for
  output first flushes this node's other ports for it.
- **Cost:** Up to 200 more writes a second per active file, and a `stat` per open.
- **Test:** `tests/cases/output/abandoned_port_overwrites_rewritten_file.py`.
