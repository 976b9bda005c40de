# SQL2, docs/sql.md: timestamps convert to text. A file of INT96 timestamps has nanoseconds in one
# column, and the open end 9999-12-31 in another. The control has whole microseconds.
# case: severity=3 timeout=40
import os
import subprocess

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate

subprocess.run([os.environ["DATA_PYTHON"], "-c", f"""
import datetime, pyarrow, pyarrow.parquet
times = pyarrow.array([{1799400600123456000 + (0 if IS_CONTROL else 789)}], "timestamp[ns]")
table = pyarrow.table(dict(time=times, valid_to=[datetime.datetime(9999, 12, 31)]))
pyarrow.parquet.write_table(table, "trades.parquet", use_deprecated_int96_timestamps=True)
"""], cwd=TEMPORARY_DIRECTORY, check=True)
result = run_alate("eval", """(string-copy
  (vector-ref (table-column (read-parquet "trades.parquet") 'valid_to) 0) 0 10)""")
check_equal("valid_to", '"9999-12-31"', result.stdout.partition("\n")[0])
