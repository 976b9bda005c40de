"""Generates seeded random programs that compare `gradient` with finite differences.

Each pricer is a function of a point with floats in a list, a vector and an f64vector. Its
expressions are bounded, and are smooth apart from branches that no finite difference is likely to
cross. Its loops have the shapes that the native tier, the vectorizer and nests treat differently.
"""

import random

PRICER_COUNT = 10
BODY_LENGTHS = range(400, 1600)

PRELUDE = """
(include "{differences_path}")
(define-record-type pair-record (make-pair-record left right) pair-record?
  (left get-left set-left!) (right get-right))
(define scale (make-parameter 1.0))
(define shocks (let ((rng (make-rng 1))) (f64vector-tabulate (lambda (_) (rng-normal! rng)) 64)))
(define (get-shock index) (f64vector-ref shocks (modulo index 64)))
(define (compute-power x count) (if (= count 0) 1 (* x (compute-power x (- count 1)))))
(define (run-pricer label pricer point)
  (do ((round 0 (+ round 1))) ((= round 2))
    (write (list-leaves (check-derivatives label pricer point)))
    (newline)))
"""

# In a template, each {e} is a new expression. {u}, {v} and {w} are new variables, which are floats
# in {eu} and {euv}. {i} is an index in {ei}, {eui} and {euvi}, {k} is a known index, and {n} a
# short count.
OPERATIONS = [
    "(+ {e} {e})", "(- {e} {e})", "(* {e} (sin {e}))", "(* 0.5 (+ {e} {e} 1/3))", "(- {e})",
    "(/ {e} (+ 1.5 (cos {e})))", "(/ {e} 3)", "(exp (sin {e}))", "(log (+ 1 (square {e})))",
    "(sqrt (+ 0.1 (abs {e})))", "(sqrt (max (- {e} 9.0) 0.0))", "(atan {e})",
    "(atan {e} (+ 2.0 (sin {e})))", "(tan (sin {e}))", "(asin (* 0.9 (sin {e})))",
    "(acos (* 0.9 (cos {e})))", "(normal-cdf {e})", "(normal-quantile (+ 0.5 (* 0.4 (sin {e}))))",
    "(expt (+ 1.5 (sin {e})) (cos {e}))", "(expt (sin {e}) 3)", "(max {e} {e})", "(min {e} 1)",
    "(* {e} 0.1 (floor (+ {e} 0.123)))", "(if (< {e} 0.321) {e} {e})", "(if (even? {k}) {e} 0.25)",
    "(if (= (modulo {k} 3) 0) 1 {e})", "(let (({u} {e})) (+ {eu} (sin {u})))",
    "(compute-power (sin {e}) (modulo {k} 4))",
    "(let (({w} (make-pair-record {e} {e}))) (set-left! {w} (+ (get-left {w}) {e})) "
    "(* (sin (get-left {w})) (get-right {w})))",
    "((let (({u} {e})) (lambda ({v}) {euv})) {e})",
    "(parameterize ((scale (cos {e}))) (* (scale) {e}))",
    "(call/cc (lambda ({w}) (when (odd? {k}) ({w} {e})) {e}))",
    "(vector-ref (vector {e} {e}) (modulo {k} 2))",
    "(f64vector-ref (f64vector {e} 0.5 {e}) (modulo {k} 3))",
    "(interpolate '(-2 -0.3 0.4 2) curve (sin {e}))",
]
LOOPS = [
    "(do (({i} 0 (+ {i} 1)) ({u} 0.0 (+ {u} (/ {ei} {n})))) ((= {i} {n}) {u}))",
    "(do (({i} 0 (+ {i} 1)) ({u} {e} (+ (* 0.8 {u}) (* 0.1 (sin {eui}))))) ((= {i} {n}) {u}))",
    "(do (({i} 0 (+ {i} 1)) ({u} {e} {v}) ({v} 0.5 (* 0.4 (sin {euvi})))) "
    "((= {i} {n}) (- {u} {v})))",
    "(let {w} (({i} 0) ({u} {e})) (cond ((> {i} (+ {n} (modulo {k} 5))) {u}) "
    "((> (get-shock (+ {i} {k})) 2.1) {eu}) (else ({w} (+ {i} 1) (* 0.3 (sin {eui}))))))",
    "(/ (fold (lambda ({i} {u}) (+ {u} {ei})) 0 (iota {n})) {n})",
    "(let (({u} 0.0) ({v} 1.0)) (do (({i} 0 (+ {i} 1))) ((= {i} {n})) "
    "(set! {v} (* {v} (+ 1.0 (/ (sin {ei}) {n})))) (set! {u} (+ {u} (/ {v} {n})))) {u})",
    "(mean (f64vector-tabulate (lambda ({i}) {ei}) {n}))",
    "(mean (vector-tabulate (lambda ({i}) (* 1.0 {ei})) {n}))",
    "(/ (apply + (map (lambda ({u}) {eu}) (map (lambda ({i}) (* 1.0 {ei})) (iota {n})))) {n})",
    "(let (({w} (f64vector-tabulate (lambda ({i}) {ei}) {n}))) "
    "(do (({i} 1 (+ {i} 1))) ((= {i} {n})) (let (({u} (f64vector-ref {w} (- {i} 1))) "
    "({v} (f64vector-ref {w} {i}))) (f64vector-set! {w} {i} (* 0.3 (sin {euvi}))))) "
    "(/ (dot-product {w} {w}) {n}))",
    "(let (({w} (make-f64vector 3 0.0))) (do (({i} 0 (+ {i} 1))) ((= {i} {n})) "
    "(f64vector-set! {w} (modulo {i} 3) (+ (f64vector-ref {w} (modulo {i} 3)) (/ {ei} {n})))) "
    "(- (f64vector-ref {w} 0) (f64vector-ref {w} 1)))",
    "(mean (map (lambda ({w}) (* (car {w}) (sin (cdr {w})))) "
    "(map (lambda ({i}) (cons (* 1.0 {ei}) {ei})) (iota {n}))))",
    "(mean (vector-map mean (vector-tabulate (lambda ({i}) (let (({u} {ei})) "
    "(f64vector-tabulate (lambda ({w}) (sin (* {u} (+ {w} 0.5)))) 3))) {n})))",
    "(let (({w} (make-hash-table))) (do (({i} 0 (+ {i} 1))) ((= {i} {n})) "
    "(hash-table-update!/default {w} (modulo {i} 2) (lambda ({u}) (+ {u} (/ {ei} {n}))) 0.0)) "
    "(hash-table-ref {w} 0))",
]


class PricerGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.variable_count = 0

    def create_variable(self):
        self.variable_count += 1
        return f"x{self.variable_count}"

    def generate_leaf(self, floats, indexes):
        index = self.random.choice(indexes[-2:])
        if self.random.random() < 0.3:
            return f"(+ {self.random.choice(floats[-3:])} {self.generate_leaf(floats, indexes)})"
        if self.random.random() < 0.3:
            return self.random.choice(floats[-3:])
        return self.random.choice([
            "spot", "rate", "0.7", f"(get-shock {index})", f"(get-shock (* 7 {index}))",
            f"(f64vector-ref curve (modulo {index} 4))", f"(vector-ref weights (modulo {index} 3))",
            f"(* spot (get-shock (+ {index} {indexes[-1]})))"])

    def generate_expression(self, depth, loop_depth, floats, indexes):
        """`loop_depth` is the number of loops that may still be nested."""
        if depth <= 0:
            return self.generate_leaf(floats, indexes)
        is_loop = loop_depth > 0 and (len(indexes) == 1 or self.random.random() < 0.45)
        names = {name: self.create_variable() for name in "uvwi"}
        counts = [40, 75, 150] if len(indexes) == 1 else [2, 5, 9]
        fields = {**names, "k": indexes[-1], "n": self.random.choice(counts)}
        text, *parts = self.random.choice(LOOPS if is_loop else OPERATIONS).split("{")
        for part in parts:
            field, suffix = part.split("}")
            if field.startswith("e"):
                text += self.generate_expression(
                    depth - self.random.choice([1, 1, 2]), loop_depth - is_loop,
                    floats + [names[name] for name in "uv" if name in field],
                    indexes + [names[name] for name in "i" if name in field])
            else:
                text += str(fields[field])
            text += suffix
        return text

    def generate_floats(self, count):
        return " ".join(f"{self.random.uniform(-1, 1):.6f}" for _ in range(count))

    def generate_pricer(self, label):
        body = ""
        while len(body) not in BODY_LENGTHS:
            body = self.generate_expression(self.random.choice([4, 5, 6]), 3, ["spot"], ["0"])
        return (f"(run-pricer {label} (match-lambda ((spot rate weights curve) {body}))\n"
                f"  '({self.generate_floats(2)} #({self.generate_floats(3)}) "
                f"#f64({self.generate_floats(4)})))")


def generate_pricer_program(seed, differences_path):
    """Returns a program that prints a list of derivatives per line, or raises if one is wrong."""
    generator = PricerGenerator(seed)
    return PRELUDE.format(differences_path=differences_path) + "\n".join(
        generator.generate_pricer(label) for label in range(PRICER_COUNT))
