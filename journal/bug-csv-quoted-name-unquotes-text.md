# Csv quoted name unquotes text

- **Found by:** an independent model tester, who tried to break a fix.
- **Symptom:** Identifiers came back as numbers from `write-csv`.
- **Cause:** The writer quoted the only bare name.
- **Fix:** It does so only if another name stays bare.
- **Cost:** None.
- **Tests:** tests/cases/tables/csv_quoted_name_unquotes_text.scm
