# `parse-dates` raises if no date shows the order of the fields. Consecutive days in the form
# YY/MM/DD are read as such, or raise; they do not become the same day of consecutive years.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

year = "2027" if IS_CONTROL else "27"
result = run_alate("eval", f"(parse-dates '(\"{year}/01/13\" \"{year}/01/14\" \"{year}/01/15\"))")
EXPECTED = '("2027-01-13" "2027-01-14" "2027-01-15")'
check_condition(result.returncode == 1 or result.stdout.strip() == EXPECTED,
                f"an error or {EXPECTED}", result.stdout.strip())
