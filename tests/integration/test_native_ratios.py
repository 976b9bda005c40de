"""Compares ratio arithmetic in each tier with Python's fractions."""

import math
import operator
import random
from fractions import Fraction

import pytest


def generate_quotients():
    generator = random.Random(16)
    quotients = [(0, 5), (0, -5), (7, -365), (730, 365), (9, 4), (90, 360), (-2**62, 3),
                 (2**53 + 1, 2**53 + 3), (67108863**2, 67108861**2), (1, 2**70)]
    for _ in range(300):
        bit_count = generator.choice([4, 14, 52, 53, 54, 62])
        denominator = generator.choice([2, 360, 365, 1023, 1024, generator.getrandbits(bit_count)])
        quotients.append((generator.randrange(-2**bit_count, 2**bit_count), denominator or 1))
    generator.shuffle(quotients)
    return quotients


def compute_square_root(ratio):
    root = Fraction(math.isqrt(ratio.numerator), math.isqrt(ratio.denominator))
    return root if root * root == ratio else math.sqrt(ratio)


def parse_value(text):
    if text.startswith("#"):
        return text == "#t"
    return float(text) if "." in text or "e" in text else Fraction(text)


# `x` is the float nearest to n / d.
EXPRESSIONS = {
    "(/ n d)": operator.pos,
    "(inexact (/ n d))": float,
    "(/ n d 0.7)": lambda ratio: float(ratio) / 0.7,
    "(/ n 1 d)": operator.pos,
    "(* -0.03 (/ n d) (/ n d))": lambda ratio: -0.03 * float(ratio) * float(ratio),
    "(* -0.03 (/ n d))": lambda ratio: -0.03 * float(ratio),
    "(- (/ n d) x)": lambda ratio: 0.0,
    "(let ((ratio (/ n d))) (if (negative? (* x ratio)) 0 ratio))": operator.pos,
    "(- (/ n d) 0.25)": lambda ratio: float(ratio) - 0.25,
    "(+ (/ n d) 1)": lambda ratio: ratio + 1,
    "(max 0.5 (/ n d))": lambda ratio: max(0.5, float(ratio)),
    "(sqrt (abs (/ n d)))": lambda ratio: compute_square_root(abs(ratio)),
    "(< (/ n d) x)": lambda ratio: ratio < float(ratio),
    "(= x (/ n d))": lambda ratio: ratio == float(ratio),
    "(<= (/ n d) 1)": lambda ratio: ratio <= 1,
    "(> (/ n d) 1/4)": lambda ratio: ratio > Fraction(1, 4),
    "(negative? (/ n d))": lambda ratio: ratio < 0,
}


@pytest.mark.parametrize("mode", ["off", "on", "eager"])
def test_ratio_arithmetic_matches_python(alate, mode):
    alate.environment["ALATE_NATIVE"] = mode
    quotients = generate_quotients()
    arguments = " ".join(f"({n} {d} {float(Fraction(n, d))!r})" for n, d in quotients)
    path = alate.create_path("ratios.scm")
    path.write_text(f"(define arguments '({arguments}))" + "".join(
        f"(for-each (lambda (row) (write (apply (lambda (n d x) {expression}) row)) (newline))"
        " arguments)" for expression in EXPRESSIONS))
    lines = iter(alate.run_command("run", path).stdout.splitlines())
    for expression, compute_expected in EXPRESSIONS.items():
        for quotient in quotients:
            expected = compute_expected(Fraction(*quotient))
            assert repr(parse_value(next(lines))) == repr(expected), (expression, quotient)
