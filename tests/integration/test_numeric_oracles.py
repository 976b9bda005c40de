"""Compares numbers and statistics with Python's fractions and NumPy on seeded random inputs."""

import math
import random
import struct
from decimal import Decimal
from fractions import Fraction

import numpy
import pytest


def evaluate_all(alate, expressions, definitions=""):
    """Returns the written value of each expression."""
    lines = [f"(write {expression}) (newline)" for expression in expressions]
    return alate.run_program("\n".join([definitions, *lines])).stdout.splitlines()


def check_cases(alate, cases, parse_result):
    for (expression, expected), text in zip(cases.items(), evaluate_all(alate, cases), strict=True):
        assert parse_result(text) == expected, expression


def draw_integer(generator):
    """Returns a nonzero integer, often next to a fixnum or limb boundary."""
    bit_count = generator.choice([3, 31, 53, 61, 62, 63, 64, 126, 127, 128, 200])
    magnitude = generator.choice([generator.getrandbits(bit_count), 2**bit_count])
    return generator.choice([-1, 1]) * magnitude + generator.randint(-1, 1) or 1


def format_array(array):
    return "'" + str(array.tolist()).translate(str.maketrans("[],", "() "))


def parse_array(text):
    return numpy.array(text.translate(str.maketrans("()", "  ")).split(), dtype=float)


def test_integer_operations_match_python(alate):
    generator = random.Random(1)
    cases = {}
    for _ in range(600):
        left, right = draw_integer(generator), draw_integer(generator)
        shift = generator.randint(-70, 70)
        results = {"+": left + right, "-": left - right, "*": left * right,
                   "/": Fraction(left, right), "floor-quotient": left // right,
                   "quotient": int(Fraction(left, right)), "modulo": left % right,
                   "gcd": math.gcd(left, right), "lcm": math.lcm(left, right),
                   "bitwise-and": left & right, "bitwise-ior": left | right,
                   "bitwise-xor": left ^ right, "max": max(left, right)}
        cases |= {f"({name} {left} {right})": result for name, result in results.items()}
        cases[f"(arithmetic-shift {left} {shift})"] = math.floor(left * Fraction(2)**shift)
        cases[f"(expt {left} {shift // 8})"] = Fraction(left)**(shift // 8)
        cases[f"(round (/ {left} {right}))"] = round(Fraction(left, right))
        cases[f"(sqrt {left * left})"] = abs(left)
    check_cases(alate, cases, Fraction)


def test_ratio_operations_match_python(alate):
    generator = random.Random(5)
    cases = {}
    for _ in range(600):
        bound = 2**generator.choice([4, 31, 32, 62])
        left, right = (Fraction(generator.randint(-bound, bound) or 1, generator.randint(1, bound))
                       for _ in range(2))
        results = {"+": left + right, "-": left - right, "*": left * right, "/": left / right,
                   "min": min(left, right)}
        cases |= {f"({name} {left} {right})": result for name, result in results.items()}
    check_cases(alate, cases, Fraction)


def test_ratio_rounding_and_float_division_match_python(alate):
    generator = random.Random(6)
    cases = {}
    for _ in range(300):
        left, right = (generator.choice([-1, 1]) * generator.randint(1, 2**bit_count)
                       for bit_count in generator.choices([2, 4, 31, 53], k=2))
        ratio = Fraction(left, right)
        for name, function in (("floor", math.floor), ("ceiling", math.ceil),
                               ("truncate", math.trunc), ("round", round)):
            cases[f"({name} {ratio})"] = function(ratio)
        results = {"modulo": left % right, "floor-quotient": left // right,
                   "quotient": int(ratio), "remainder": left - right * int(ratio)}
        for name, result in results.items():
            cases[f"(and (inexact? ({name} {left} {right}.0)) ({name} {left}.0 {right}))"] = result
    check_cases(alate, cases, Fraction)


def test_float_conversions_round_correctly(alate):
    generator = random.Random(2)
    cases = {}
    for _ in range(400):
        bits = generator.getrandbits(generator.choice([2, 30, 53, 62, 64]))
        number = struct.unpack("d", struct.pack("Q", bits))[0]
        if not math.isfinite(number):
            continue
        midpoint = (Fraction(number) + Fraction(math.nextafter(number, 0))) / 2
        ratio = Fraction(draw_integer(generator), draw_integer(generator))
        for exact in (midpoint, midpoint * (1 + Fraction(1, 3**80)), ratio):
            cases[f"(inexact {exact})"] = float(exact)
        cases[f"(inexact (exact {number!r}))"] = number
    check_cases(alate, cases, float)


def test_quantiles_equal_numpy_bit_for_bit(alate):
    generator = numpy.random.default_rng(3)
    cases = {}
    for size in (1, 2, 7, 500):
        sample = generator.normal(size=size)
        for probability in (0.0, 0.01, 0.05, 0.5, 0.975, 1.0, *generator.random(10).tolist()):
            expression = f"(quantile {format_array(sample)} {probability})"
            cases[expression] = numpy.quantile(sample, probability)
    check_cases(alate, cases, float)


def test_linear_algebra_matches_numpy(alate):
    series = numpy.random.default_rng(4).normal(size=(19, 45))
    cases = {"(covariance-matrix series)": numpy.cov(series),
             "(cholesky (covariance-matrix series))": numpy.linalg.cholesky(numpy.cov(series)),
             "(matrix-multiply (matrix-transpose series) series)": series.T @ series,
             "(map standard-deviation series)": series.std(axis=1, ddof=1)}
    results = evaluate_all(alate, cases, f"(define series {format_array(series)})")
    for text, expected in zip(results, cases.values(), strict=True):
        numpy.testing.assert_allclose(parse_array(text), expected.ravel(), rtol=0, atol=1e-12)


def test_exact_operands_outside_the_float_range(alate):
    generator = random.Random(11)
    cases = {}
    for _ in range(200):
        scale = generator.choice([-1, 1]) * generator.randint(1030, 1900)
        exact = Fraction(generator.getrandbits(80), 3**50) * Fraction(2)**scale
        inexact = math.ldexp(generator.uniform(-2, 2), -scale // 2)
        exponent = generator.uniform(-0.5, 0.5)
        decimal = Decimal(exact.numerator) / exact.denominator
        slope = Fraction(generator.randint(-99, 99), 7)
        cases |= {f"(* {exact} {inexact!r})": exact * Fraction(inexact),
                  f"(/ {1 / inexact!r} {exact})": Fraction(1 / inexact) / exact,
                  f"(expt {exact} {exponent!r})": decimal**Decimal(exponent),
                  f"(expt {exact} 1/3)": decimal**(Decimal(1) / 3),
                  f"(inexact (sqrt {exact}))": decimal.sqrt(), f"(log {exact})": decimal.ln(),
                  f"(atan {slope * exact} {-exact})": math.atan2(slope, -1)}
    cases |= {"(+ (expt 10 400) -inf.0)": -math.inf, "(* (expt 10 400) 0.0)": 0,
              "(- (expt 2 1024) (expt 2.0 1023))": 2.0**1023, "(expt 0.0 (expt 10 -400))": 0,
              "(/ +inf.0 (expt 10 400))": math.inf, "(expt -1.0 (+ (expt 10 400) 1))": -1,
              "(expt (expt 10 400) 2.5)": math.inf, "(expt (- (expt 2 1030)) -1.0)": -2.0**-1030,
              "(last (map (lambda (odd) (expt -1.0 odd)) (iota 999 (+ (expt 2 60) 1) 2)))": -1}
    check_cases(alate, {expression: pytest.approx(float(expected), rel=1e-15, abs=0)
                        for expression, expected in cases.items()},
                lambda text: float(text.replace("inf.0", "inf")))
