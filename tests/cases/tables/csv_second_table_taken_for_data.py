# A second table raises. If it has as many columns as the first, and its header has text
# only above text columns, it becomes rows of the first. The control names its column "Limit".
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

EXPECTED = "300"
name = "Limit" if IS_CONTROL else "2027"
write_file("pnl.csv", f"desk,2026\nfx,100\nrates,200\n\ndesk,{name}\nfx,150\nrates,260\n")
result = run_alate("eval", "(column-sum (table-column (read-csv \"pnl.csv\") '|2026|))")
check_condition(result.returncode == 1 or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
