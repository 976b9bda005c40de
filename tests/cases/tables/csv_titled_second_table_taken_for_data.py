# A second table raises. If it has a title between the blank row and its header, the title, the
# header and its rows become rows of the first table. The control has no title.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

EXPECTED = "2"
title = "" if IS_CONTROL else "Next year,\n"
write_file("pnl.csv", f"desk,2026\nfx,100\nrates,200\n\n{title}desk,2027\nfx,150\nrates,260\n")
result = run_alate("eval", '(table-row-count (read-csv "pnl.csv"))')
check_condition("footer-rows" in result.stdout or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED} rows", result.stdout.strip())
