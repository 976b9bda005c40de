# SQL3, docs/sql.md: a glob's files "must have the same column names and types". One file has
# timestamps in UTC, and the next has the same ones without a zone. The read raises, or gives an
# instant one text. The control has a zone in both files.
# case: severity=1 timeout=40
import os
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate

subprocess.run([os.environ["DATA_PYTHON"], "-c", f"""
import pyarrow, pyarrow.parquet
for index, zone in enumerate(["UTC", {"UTC" if IS_CONTROL else None!r}]):
    times = pyarrow.array([1799400600000000], pyarrow.timestamp("us", zone))
    pyarrow.parquet.write_table(pyarrow.table(dict(time=times)), f"{{index}}.parquet")
"""], cwd=TEMPORARY_DIRECTORY, check=True)
result = run_alate("eval", """(delete-duplicates
  (vector->list (table-column (read-parquet "*.parquet") 'time)))""")
check_condition("different types" in result.stdout or result.stdout.count("2027") == 1,
                "one text, or an error about the types", result.stdout.strip())
