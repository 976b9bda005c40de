# Two "key:,value" title rows above a table of two columns are skipped, or read-csv raises.
# The control has only one such row.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

TITLES = "Account:,ABC\n" + ("" if IS_CONTROL else "As of:,2027-01-08\n")
EXPECTED_RESULTS = {
    "Date,Close\n2027-01-04,1.5\n2027-01-05,2.5\n2027-01-06,3.5\n": "((Date Close) 3)",
    "\nTicker,Sector\nIBM,Tech\nBP,Energy\nT,Telecom\n": "((Ticker Sector) 3)",
}
failures = []
for body, expected in EXPECTED_RESULTS.items():
    write_file("report.csv", TITLES + body)
    output = run_alate("eval", """(let ((table (read-csv "report.csv")))
        (list (table-column-names table) (table-row-count table)))""").stdout.strip()
    if output != expected and "skip-rows" not in output:
        failures.append(output)
check_condition(not failures, f"{list(EXPECTED_RESULTS.values())} or an error", failures)
