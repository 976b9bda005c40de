# read-csv skips the "key:,value" title rows above a table of two columns, or raises. It never takes
# the first title for the header. The control omits the titles.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

CLOSES = "2027-01-04,1.5\n2027-01-05,2.5\n2027-01-06,3.5\n"
LAYOUTS = [  # Titles, table, the name of its last column, and its row count.
    ("Account:,ABC\n", "Date:,Close\n" + CLOSES, "Close", 3),
    ("Account:,ABC\nCurrency:,USD\n", "Ticker:,Qty\nIBM,1\nBP,2\n", "Qty", 2),
    ("Count:,3\nAccount:,ABC\n", ",Close\nIBM,1\nBP,2\n", "Close", 2),
]
failures = []
for titles, table, name, row_count in LAYOUTS:
    text = table if IS_CONTROL else titles + table
    write_file("report.csv", text)
    output = run_alate("eval", """(let ((table (read-csv "report.csv")))
        (list (last (table-column-names table)) (table-row-count table)))""").stdout.strip()
    if output != f"({name} {row_count})" and "pass the option" not in output:
        failures.append((text, output))
check_equal("the misread files", [], failures)
