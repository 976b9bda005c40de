# A slow reader of stdout made a client drop an error report

- **Found by:** An independent model tester.
- **Symptom:** While over 4 MiB waited for stdout, an uncaught error was not printed, and nothing said so.
- **Cause:** The limit for log lines counted queued stdout text too. The count of dropped lines was written only before
  a later log line.
- **Fix:** The limit counts only log lines, and the count is written with the lines that precede it.
- **Cost:** None.
- **Test:** `tests/cases/output/slow_stdout_reader_drops_error_report.py`.
