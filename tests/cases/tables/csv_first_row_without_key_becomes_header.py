# A header with dates as column names, a blank row, and a first data row whose key is missing:
# `read-csv` returns all three rows, or raises. The control has a key in that row.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

write_file("exposures.csv", f"""sector,2027-01-04,2027-01-05

{"Cash" if IS_CONTROL else ""},1200.5,1300.25
Energy,310.5,420.5
Financials,550.5,670.75
""")
result = run_alate("eval", """
(let ((table (read-csv "exposures.csv")))
  (list (table-row-count table) (table-column-names table)))""")
output = result.stdout.strip()
check_condition(output == "(3 (sector |2027-01-04| |2027-01-05|))" or "skip-rows" in output,
                "3 rows with the names of row 1, or an error that suggests skip-rows", output)
