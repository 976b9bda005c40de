# In a comma-separated file, the unquoted cell 1.125 is 1.125, or the file
# raises as ambiguous. One quoted cell "1,2" in another column multiplies it by 1,000.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate, write_file

legs = "1" if IS_CONTROL else '"1,2"'
write_file("bonds.csv", f"bond,legs,coupon\nA,{legs},1.125\nB,3,4.375\nC,4,2.625\n")
result = run_alate("eval", "(table-column (read-csv \"bonds.csv\") 'coupon)")
check_condition(result.returncode == 1 or result.stdout.strip() == "#(1.125 4.375 2.625)",
                "an error or #(1.125 4.375 2.625)", result.stdout.strip())
