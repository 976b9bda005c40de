# A file with no header raises. If its first column is text, its first row becomes the header and
# is lost, although it has a date above dates and a price above prices. The control has no ticker.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

ticker = "" if IS_CONTROL else "IBM,"
write_file("prices.csv", "".join(f"{ticker}2027-01-0{day},18{day}.25\n" for day in range(4, 9)))
result = run_alate("eval", '(table-row-count (read-csv "prices.csv"))')
check_condition("(header . #f)" in result.stdout or result.stdout.strip() == "5",
                "an error or 5 rows", result.stdout.strip())
