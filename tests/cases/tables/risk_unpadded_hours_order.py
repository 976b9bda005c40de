# `string<?` orders the results of `parse-dates`. So examples/risk gives one value at risk
# for the times "9:30" and "09:30", or raises.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_risk_example

PORTFOLIO_ROWS = ["symbol,kind,quantity,strike,expiry,volatility", "ACME,stock,1000,,,"]


def compute_risk(hour_format: str) -> tuple[int, str]:
    times = [f"1/{day}/2027 {hour:{hour_format}}:30" for day in (13, 14, 15)
             for hour in range(9, 16)]
    rows = [f"{time},{150 - index}" for index, time in enumerate(times)]
    return run_risk_example(["date,ACME", *rows], PORTFOLIO_ROWS)


expected = compute_risk("02")
actual = compute_risk("02" if IS_CONTROL else "")
check_condition(actual == expected or actual[0] == 1, f"an error or {expected}", actual)
