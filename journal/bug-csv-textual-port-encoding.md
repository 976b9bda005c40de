# Csv textual port encoding

- **Found by:** an independent model tester.
- **Symptom:** Through a textual port, bytes that were not UTF-8 became U+FFFD, and three currencies became one. `read-line` and
  `directory-files` did the same.
- **Cause:** Ports replaced invalid bytes silently.
- **Fix:** `read-csv` and the other file readers take undecoded bytes from any port. Textual reads and `directory-files` raise.
- **Cost:** Each textual read validates its bytes. A program that read such text now gets an error.
- **Tests:** tests/cases/tables/csv_textual_port_encoding.py, tests/integration/test_table_files.py
