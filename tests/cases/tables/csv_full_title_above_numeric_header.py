# A title of two keys and values fills the four columns of a cross table with numeric column names.
# `read-csv` returns the two data rows, or raises. The control has a blank row below the title.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

write_file("surface.csv", "Underlying:,SPX,As of:,2027-01-08\n" + "\n" * IS_CONTROL + """\
,90%,100%,110%
1M,0.21,0.18,0.16
3M,0.22,0.19,0.17
""")
output = run_alate("eval", '(table->rows (read-csv "surface.csv"))').stdout.strip()
check_condition(output == '(("1M" 0.21 0.18 0.16) ("3M" 0.22 0.19 0.17))' or "skip-rows" in output,
                "the rows 1M and 3M, or an error that suggests skip-rows", output)
