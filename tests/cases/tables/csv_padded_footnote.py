# A footnote raises, also with the trailing delimiters that a spreadsheet adds to each row.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

padding = "" if IS_CONTROL else ",,"
write_file("positions.csv", "symbol,quantity,price\nIBM,10,182.5\nXOM,5,104.25\n"
                            f"{padding}\nSource: Bloomberg. Figures are unaudited.{padding}\n")
result = run_alate("eval", "(table-column (read-csv \"positions.csv\") 'symbol)")
check_condition(result.returncode == 1 or result.stdout.strip() == '#("IBM" "XOM")',
                'an error or #("IBM" "XOM")', result.stdout.strip())
