"""Generates Scheme programs that print the results and errors of calls with native shortcuts."""

import random

from random_programs import PRELUDE

SPECIAL_NUMBERS = ["0", "0.0", "-0.0", "1e-200", "1e308", "-1e308", "1e17", "+inf.0", "+nan.0",
                   "1/3", "9007199254740993", "100000000000000000000"]
CONTAINERS = ["list", "vector", "f64vector"]
INTEGER_TAGS = ["u8", "s8", "u16", "s16", "u32", "s32", "u64", "s64"]
INTEGER_BOUNDS = [sign * 2 ** exponent + offset for sign in (1, -1) for offset in (-1, 0)
                  for exponent in (0, 7, 8, 15, 16, 31, 32, 62, 63, 64)]


class CallGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.special_rate = 0.0
        self.integer_rate = 0.0

    def generate_number(self):
        if self.random.random() < self.special_rate:
            return self.random.choice(SPECIAL_NUMBERS)
        if self.random.random() < self.integer_rate:
            return str(self.random.randint(-3, 3))
        return repr(self.random.uniform(-4, 4))

    def generate_size(self):
        return self.random.choices([0, 1, 2, 3, 5, 9, 18, 70], [1, 8, 8, 8, 8, 4, 2, 1])[0]

    def format_sequence(self, elements, container=None):
        if self.random.random() < self.special_rate:
            elements = self.random.choice([elements[1:], elements * 2, elements[1:] + ["#f"]])
        if self.random.random() < self.special_rate:
            container = self.random.choice(CONTAINERS + ["cons* 1.0"])
        return f"({container or self.random.choice(CONTAINERS)} {' '.join(elements)})"

    def generate_sequence(self, length, container=None):
        return self.format_sequence([self.generate_number() for _ in range(length)], container)

    def generate_matrix(self, height, width):
        container = self.random.choice(CONTAINERS)
        return self.format_sequence(
            [self.generate_sequence(width, container) for _ in range(height)],
            self.random.choice(CONTAINERS[:2]))

    def generate_operand(self, height):
        if self.random.random() < 0.5:
            return self.generate_sequence(height)
        return self.generate_matrix(height, self.generate_size())

    def generate_interpolation(self, length):
        step = self.random.choice([1, 0.25, 0.1])
        knots = [repr(index * step) for index in range(length)]
        if knots and self.special_rate > 0:
            knots[self.random.randrange(length)] = self.generate_number()
        point = self.random.choice(
            [repr(self.random.uniform(0, (length - 1) * step))] * length + knots
            + [self.generate_number()])
        method = self.random.choices(["", "'linear", "'cubic"], [8, 1, 1])[0]
        return (f"(interpolate {self.format_sequence(knots)} {self.generate_sequence(length)}"
                f" {point} {method})")

    def generate_element_access(self):
        tag = self.random.choice(INTEGER_TAGS + ["f32"])
        elements = [str(self.random.choice(INTEGER_BOUNDS)) for _ in range(9)]
        elements.append(self.generate_number())
        return (f"(let ((array (make-{tag}vector 3 1)))"
                f" (define (store! index element) ({tag}vector-set! array index element)"
                f" (list ({tag}vector-ref array index) ({tag}vector-length array) array))"
                f" (for-each (lambda (index element) (report store! (modulo index 4) element))"
                f" (iota 10) '({' '.join(elements)}))"
                f" ({tag}vector-set! array 1 {elements[0]}) array)")

    def generate_call(self):
        self.special_rate = self.random.choice([0, 0, 0, 0.01, 0.1])
        self.integer_rate = self.random.choice([0, 0, 0.2, 0.7, 1])
        height, width = self.generate_size(), self.generate_size()
        return self.random.choice([
            lambda: f"(matrix-transpose {self.generate_matrix(height, width)})",
            *[lambda: f"(matrix-multiply {self.generate_matrix(height, width)}"
                      f" {self.generate_operand(width)})"] * 2,
            lambda: f"(linear-solve {self.generate_matrix(height, height)}"
                    f" {self.generate_operand(height)})",
            lambda: f"(least-squares {self.generate_matrix(height + width - 1, width)}"
                    f" {self.generate_operand(height + width - 1)})",
            lambda: f"(column-sum {self.generate_sequence(height)})",
            lambda: self.generate_interpolation(height + 1),
            self.generate_element_access,
        ])()


def generate_library_program(seed, call_count=150):
    generator = CallGenerator(seed)
    return PRELUDE + "".join(f"(report (lambda () {generator.generate_call()}))\n"
                             for _ in range(call_count))
