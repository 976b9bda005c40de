"""A value at risk with QuantLib, against Black and Scholes. `make test-quantlib` runs this."""

import math
import os
import subprocess
from pathlib import Path
from statistics import NormalDist

import numpy
import pytest

import alate

STRIKES = [80.0 + index for index in range(40)]
SCENARIOS = [[100 * math.exp(shock), day % 10]
             for day, shock in enumerate(numpy.random.default_rng(1).normal(0, 0.02, 250))]


def price_put(spot, strike, elapsed_days):
    years = (365 - elapsed_days) / 365
    deviation, discounted_strike = 0.2 * math.sqrt(years), strike * math.exp(-0.03 * years)
    upper = math.log(spot / discounted_strike) / deviation + deviation / 2
    return (discounted_strike * NormalDist().cdf(deviation - upper)
            - spot * NormalDist().cdf(-upper))


def test_value_at_risk_on_three_nodes(tmp_path):
    root, shim = Path(os.environ["QUANTLIB"]), tmp_path / "libshim.so"
    directory = next(root.rglob("libQuantLib.so")).parent
    subprocess.run(["g++", "-shared", "-fPIC", "-o", shim, f"-I{root}/include", "-x", "c++",
                    Path(__file__).with_name("shim.cpp.in"), f"-L{directory}", "-lQuantLib",
                    f"-Wl,-rpath,{directory}"], check=True)
    with alate.start(nodes=3, threads=2, executable=os.environ["ALATE"]) as session:
        session.define("strikes", STRIKES)
        session.define("scenarios", SCENARIOS)
        losses = session.evaluate(f"""
            (define price-put
              (foreign-procedure "{shim}" "price_put" '(double double double int32) 'double))
            (define (value-book spot days)
              (apply + (map (lambda (strike) (price-put spot strike 0.2 days)) strikes)))
            (define base-value (value-book 100 0))
            (parallel-map (lambda (scenario) (- base-value (apply value-book scenario)))
                          scenarios)""")
        expected = [sum(price_put(100, strike, 0) - price_put(spot, strike, days)
                        for strike in STRIKES) for spot, days in SCENARIOS]
        assert losses == pytest.approx(expected, abs=1e-9)
        with pytest.raises(alate.Error, match="price_put in .* ended with signal SIGABRT"):
            session.evaluate("(parallel-map (lambda (spot) (value-book spot 0)) '(100 -1))")
        assert session.evaluate("(= base-value (await (async (lambda () (value-book 100 0)))))")
