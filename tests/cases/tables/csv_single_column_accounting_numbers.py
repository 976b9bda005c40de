# One column of numbers with digit groups and accounting negatives is read as those
# numbers, or raises. It is not split at the group separator.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

first_cell = "-1,250.50" if IS_CONTROL else "(1,250.50)"
write_file("pnl.tsv", f"pnl\n{first_cell}\n3,400.25\n2,100.75\n")
result = run_alate("eval", '(table->alist (read-csv "pnl.tsv"))')
EXPECTED = "((pnl . #(-1250.5 3400.25 2100.75)))"
check_condition(result.returncode == 1 or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
