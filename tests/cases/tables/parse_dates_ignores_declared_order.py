# `parse-dates` with 'month-first reads the month first, or raises, with any separator.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

date = "01/02/2027" if IS_CONTROL else "01.02.2027"
result = run_alate("eval", f"(parse-dates '(\"{date}\") 'month-first)")
check_condition(result.returncode == 1 or result.stdout.strip() == '("2027-01-02")',
                'an error or ("2027-01-02")', result.stdout.strip())
