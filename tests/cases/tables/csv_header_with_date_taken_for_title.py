# `read-csv` reads an ordinary file with no options, or raises. If a column name is a date, and the
# first data row has only text and missing values, the header is dropped as a title and that row
# becomes the header. The control names the column "rating".
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

EXPECTED = '("XOM" "IBM" "BP")'
name = "rating" if IS_CONTROL else "2026-12-31"
write_file("ratings.csv", f"issuer,spread,{name}\nXOM,,AA\nIBM,1.5,A\nBP,2.25,BBB\n")
result = run_alate("eval", '(map car (table->rows (read-csv "ratings.csv")))')
check_condition("(skip-rows . 0)" in result.stdout or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
