# `read-csv` takes the decimal separator from the file's cells, and raises if it is ambiguous.
# Between tabs, 1.234.567 is read as an integer with grouping points, but 1.250 in the next column
# as 1.25. The control has semicolons.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

EXPECTED = "((1234567 1250) (2345678 12500))"
delimiter = ";" if IS_CONTROL else "\t"
text = "notional shares\n1.234.567 1.250\n2.345.678 12.500\n"
write_file("positions.txt", text.replace(" ", delimiter))
result = run_alate("eval", '(table->rows (read-csv "positions.txt"))')
check_condition("ambiguous" in result.stdout or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
