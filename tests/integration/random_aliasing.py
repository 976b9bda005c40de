"""Generates seeded Scheme programs whose loops combine the kinds of access in alias_analysis.cpp.

Each loop makes a few loads, stores, copies and lane calls on objects of one type. It runs on
distinct objects, then with rare aliases, and then with an alias in every iteration.
"""

import random
from dataclasses import dataclass

PRELUDE = """
(define-record-type point (make-point x y) point? (x point-x set-point-x!) (y point-y))
(define ladder '(1.0 2.0 3.0))
(define (perturb x) (exp (sin (* 0.37 (cos (atan x))))))
(define (descend depth thunk) (if (= depth 0) (thunk) (car (list (climb (- depth 1) thunk)))))
(define (climb depth thunk) (car (list (descend depth thunk))))
(define (call-opaquely thunk) (descend 20 thunk))
(define (run-case name kernel make-object load-object size)
  (do ((round 0 (+ round 1))) ((= round 4))
    (let* ((make-objects (lambda () (vector-tabulate (lambda (i) (make-object (sin i))) size)))
           (owns (make-objects))
           (peers (make-objects))
           (shared (make-object 0.25)))
      (when (= round 2)
        (vector-set! owns 70 shared)
        (vector-set! owns 41 (vector-ref owns 38))
        (vector-set! peers 55 shared)
        (vector-set! peers 90 (vector-ref owns 91)))
      (when (= round 3) (vector-fill! peers shared))
      (let ((result (kernel size owns peers shared)))
        (write (list name round result (load-object shared) (vector-map load-object owns)
                     (vector-map load-object peers)))
        (newline)))))
"""


@dataclass(frozen=True)
class ObjectForms:
    """In the forms, O is an object, X a float and J an index below 10."""

    constructor: str
    loads: tuple[str, ...]  # The first reads all of O.
    stores: tuple[str, ...]
    view: str = "O"  # It shares memory with O.
    targets: tuple[str, ...] = ("own", "own", "own", "shared", "fresh")  # Of inner loops.


OBJECT_FORMS = [
    ObjectForms("(f64vector-tabulate (lambda (k) (+ X k)) 10)",
                ("(mean O)", "(f64vector-ref O J)", "(median O)"),
                ("(f64vector-set! O J X)", "(f64vector-set! O J (+ (f64vector-ref O J) X))",
                 "(f64vector-set! O J (perturb (+ X (f64vector-ref O 0))))")),
    ObjectForms("(vector-tabulate (lambda (k) (+ X k)) 10)",
                ("(mean O)", "(vector-ref O J)", "(median O)"),
                ("(vector-set! O J X)", "(vector-set! O J (+ (vector-ref O J) X))")),
    ObjectForms("(make-point X 1.0)",
                ("(point-x O)", "(do ((k 0 (+ k 1)) (p O (make-point (perturb (point-x p)) 1.0)))"
                                " ((= k (modulo i 9)) (point-x p)))"),
                ("(set-point-x! O X)", "(set-point-x! O (perturb (+ X (point-x O))))")),
    ObjectForms("(box X)", ("(unbox O)",),
                ("(set-box! O X)", "(set-box! O (perturb (+ X (unbox O))))")),
    ObjectForms("(let ((pairs (list-copy ladder))) (set-car! pairs X) pairs)",
                ("(fold + 0.0 O)", "(car O)", "(inexact (length O))", "(median O)",
                 "(fold + 0.0 (append O (list X)))"),
                ("(set-car! O X)", "(set-cdr! (last-pair O) (list X))", "(set-car! (cdr O) X)"),
                "(append (map perturb (iota (+ 9 (modulo i 3)))) O)", ("fresh",)),
    ObjectForms("(alist->hash-table (map (lambda (k) (cons k X)) (iota 10)))",
                ("(apply + (hash-table-values O))", "(hash-table-ref O J)"),
                ("(hash-table-set! O J X)",)),
]
OUTER_CONTEXTS = ["S", "S", "(when (odd? i) S)"]
INNER_CONTEXTS = ["(do ((j 0 (+ j 1))) ((= j 10)) S)",
                  "(do ((j 0 (+ j 1))) ((= j (+ 8 (modulo i 3)))) S)"]


def fill_form(form, **replacements):
    return form.translate({ord(letter): text for letter, text in replacements.items()})


def generate_case(rng, name, size):
    forms = rng.choice(OBJECT_FORMS)
    target = rng.choice(forms.targets)
    view = fill_form(forms.view, O=target)

    def fill_operands(form, objects):
        return fill_form(form, O=rng.choice(objects), X="(perturb (+ i j))", J=rng.choice("jj0"))

    def generate_load():
        load = fill_operands(rng.choice(forms.loads), [target, "view", "peer", "peer", "shared"])
        if rng.random() < 0.1:
            load = f"(call-opaquely (lambda () {load}))"
        return f"(set! sum (+ (* 0.5 sum) {load}))"

    inner_accesses = [fill_operands(rng.choice(forms.stores), [target]), generate_load()]
    outer_accesses = [fill_operands(rng.choice(forms.stores), [target, "shared", "shared", "peer"]),
                      generate_load(), generate_load()]
    parts = [fill_form(rng.choice(OUTER_CONTEXTS), S=access)
             for access in outer_accesses if rng.random() < 0.6]
    parts.append(fill_form(rng.choice(INNER_CONTEXTS),
                           S=" ".join(rng.sample(inner_accesses, rng.choice([1, 2, 2])))))
    statements = " ".join(rng.sample(parts, len(parts)))
    fresh = fill_form(forms.constructor, X="(perturb i)") if target == "fresh" else "#f"
    return f"""
(define (kernel-{name} size owns peers shared)
  (let loop ((i 0) (total 0))
    (if (= i size)
        total
        (let* ((own (vector-ref owns i)) (peer (vector-ref peers i)) (fresh {fresh})
               (view {view}) (j (modulo i 10)) (sum 0.0))
          {statements}
          (loop (+ i 1) (+ total sum))))))
(run-case {name} kernel-{name} (lambda (x) {fill_form(forms.constructor, X="x")})
          (lambda (object) {fill_form(forms.loads[0], O="object")}) {size})"""


def generate_aliasing_program(seed, case_count, size):
    rng = random.Random(seed)
    return PRELUDE + "".join(generate_case(rng, name, size) for name in range(case_count))
