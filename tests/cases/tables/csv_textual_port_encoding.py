# For a textual port as for a path, `read-csv` raises for bytes that are not UTF-8,
# or reads them correctly. It never replaces characters silently.
# case: severity=1
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_condition, run_alate

(TEMPORARY_DIRECTORY / "cash.csv").write_bytes(
    "currency,amount\n\u00a3,100\n\u20ac,20\n\u00a5,3000\n".encode("windows-1252"))
source = '(read-csv "cash.csv")' if IS_CONTROL else '(call-with-input-file "cash.csv" read-csv)'
result = run_alate("eval", f"""
(table-column (table-aggregate {source} 'currency (list 'total column-sum 'amount)) 'total)""")
check_condition(result.returncode == 1 or result.stdout.strip() == "#(100 20 3000)",
                "an encoding error, or the totals #(100 20 3000)", result.stdout.strip())
