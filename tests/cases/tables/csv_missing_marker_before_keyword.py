# -99.99 is missing if a title row says so. It stays a number if the title has it before the
# word "missing". The control has it after the word.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

EXPECTED = "#(1.5 #f)"
title = "Missing values are -99.99" if IS_CONTROL else "-99.99 indicates a missing value"
write_file("returns.csv", f"{title}\n\ndate,return\n2027-01-04,1.5\n2027-01-05,-99.99\n")
result = run_alate("eval", "(table-column (read-csv \"returns.csv\") 'return)")
check_condition(result.returncode == 1 or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
