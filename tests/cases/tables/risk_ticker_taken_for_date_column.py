# examples/risk/main.scm: the value at risk does not depend on the symbol's name. The prices of the
# ticker DAY are not the dates. An error is accepted.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_risk_example


def compute_risk(symbol: str) -> tuple[int, str]:
    rows = [f"2027-01-{11 + index},{price}" for index, price in enumerate([70, 64, 71, 66, 69])]
    return run_risk_example([f",{symbol}", *rows], ["symbol,kind,quantity,strike,expiry,volatility",
                                                    f"{symbol},stock,1000,,,"])


expected = compute_risk("ACME")
actual = compute_risk("IBM" if IS_CONTROL else "DAY")
check_condition(actual == expected or actual[0] == 1, f"an error or {expected}", actual)
