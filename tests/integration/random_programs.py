"""Generates terminating Scheme programs that print every result, error message and backtrace."""

import random

INTEGERS = ["0", "1", "-1", "2", "3", "7", "-13", "16", "63", "64", "255", "256", "1000003",
            "2147483647", "-2147483648", "4294967296", "9007199254740993",
            "4611686018427387903", "-4611686018427387904"]
FLOATS = ["0.0", "-0.0", "0.5", "-1.5", "2.5", "3.0", "1e-200", "1e200", "5e-324",
          "9007199254740992.0", "4611686018427387904.0", "+inf.0", "+nan.0"]
OTHER_NUMBERS = ["1/3", "4611686018427387904", "-100000000000000000000000"]
OTHER_VALUES = ["'a", "'()", "#f", "#t", "#\\a", '"text"', "'(1 . 2)", "'#(1 2.0 3 4)", "car"]

PRELUDE = """
(define-record-type point (make-point x y) point? (x point-x set-point-x!) (y point-y))
(define-record-type label (make-label text) label? (text label-text))
(define counter 0)
(define generator (make-rng 1))
(define scale 1.25)
(define elements (make-vector 4 1))
(define floats (make-f64vector 4 1.0))
(define bytes (make-bytevector 4 1))
(define text (make-string 4 #\\a))
(define origin (make-point 0 0.0))
(define cell (box 1))
(define pair (cons 1 (list 2)))
(define setting (make-parameter 3))
(define select (case-lambda ((a) a) ((a b) b) ((a . rest) (car (last-pair rest)))))
(define (limit x)
  (cond ((not (number? x)) 1)
        ((or (inexact? x) (and (exact-integer? x) (< -1e30 x 1e30))) x)
        (else 5)))
(define (to-integer x) (if (exact-integer? x) x 6))
(define (to-index x) (modulo (to-integer x) 4))
(define (dispatch-step count a b)
  (if (= count 0)
      a
      ((vector-ref (vector swap-step add-step dispatch-step nest-step) (to-index (+ count b)))
       (- count 1) a b)))
(define (swap-step count a b) (dispatch-step count b a))
(define (add-step count a . rest) (dispatch-step count (+ a (car rest)) 1))
(define (nest-step count a b) (- (dispatch-step count a 2) b))
(define (sum-continuing count a k)
  (if (= count 0) (k a) (sum-continuing (- count 1) a (lambda (x) (k (+ x a))))))
(define (report procedure . arguments)
  (write (guard (error ((error-object? error)
                        (list (error-object-message error) (error-backtrace error))))
           (apply procedure arguments)))
  (newline))
"""

# In a template, N is a numeric expression, I an integer, T a test, L usually a list and A any
# value. V and W are new variables, and M is a numeric expression in which they are bound.
NUMBER_TEMPLATES = [
    *["(+ N N)", "(- N N)", "(* N N)", "(if T N N)", "(let ((V N) (W N))\n M)"] * 5,
    "(/ N N)", "(min N N)", "(max N N N)", "(- N)", "(abs N)", "(square N)", "(inexact N)",
    "(exact (round (atan N)))", "(exact N)", "(floor N)", "(ceiling N)", "(truncate N)",
    "(sqrt (inexact N))", "(exp N)", "(log (inexact N))", "(sin N)", "(cos N)", "(atan N 2.0)",
    "(asin (inexact N))", "(expt (inexact N) N)", "(expt N 2)", "(normal-cdf (inexact N))",
    "(quotient I I)", "(remainder I I)", "(modulo I I)", "(bitwise-and I I)",
    "(bitwise-xor I I I)", "(bitwise-ior I I)", "(arithmetic-shift I (remainder I 70))",
    "(arithmetic-shift I 5)", "(arithmetic-shift I -3)",
    "(bitwise-not I)", "(bit-count I)", "(integer-length I)",
    "(car (cons N N))", "(cadr (list N N N))", "(vector-ref (vector N N 3 4.0) (to-index N))",
    "(point-y (make-point N N))", "(begin (set-point-x! origin (limit N)) N (point-x origin))",
    "(begin (vector-set! elements (to-index N) (limit N)) (vector-ref elements (to-index N)))",
    "(begin (f64vector-set! floats (to-index N) (inexact N)) (f64vector-ref floats (to-index N)))",
    "(begin (bytevector-u8-set! bytes 1 (modulo I 260)) (bytevector-u8-ref bytes (modulo I 5)))",
    "(begin (string-set! text 2 (integer->char (modulo I 70000)))"
    " (char->integer (string-ref text (to-index N))))",
    "(let ((old (cadr pair))) (set-cdr! pair (list (limit N))) old)",
    "(let ((old (unbox cell))) (set-box! cell (limit N)) old)",
    "(begin (set! counter (+ counter 1)) (+ counter N))",
    "(let ((V N) (W N)) (when T (set! V M)) (for-each (lambda (x) (set! W M)) '(1 2)) (+ V W))",
    "((lambda (V W) M) N N)", "((if T + max) N N)", "(apply (if T - min) (list N N))",
    "((if T (lambda (V W) M) (lambda (V W . rest) M)) N N)",
    "((vector-ref (vector - abs limit select) (to-index counter)) N)",
    "(dispatch-step 6 N N)", "(call/cc (lambda (k) (sum-continuing 2 N k)))",
    "(sum-continuing 3 N (lambda (V) (let ((W N)) M)))",
    "(apply (if T select +) (make-list (+ 1 (modulo I 10)) N))", "(/ I I)",
    "(call-with-values (lambda () (if T N (values N N))) select)",
    "(+ N (rng-normal! generator))", "(* (rng-uniform! generator) N)",
    "(select N)", "(select N N N)",
    "(do ((i 0 (+ i 1)) (V N (limit M)) (W N V))\n ((= i 5) M))",
    "(do ((i 0 (+ i 1)) (V 0.5 (+ 0.25 M)) (W 1 V)) ((= i 4) M))",
    "(let loop ((i 3) (V N) (W N)) (if (= i 0) V (+ (loop (- i 1) W (limit M)) M)))",
    "(fold (lambda (V W) (limit M)) N (list N N))",
    "(car (sort (list N N 1) (lambda (a b) (< (abs a) b))))",
    "(let-values (((V W) (if T (values N N) (floor/ I 7)))) M)",
    "(call/cc (lambda (k) (+ N (if T (k N) N))))",
    "(guard (error (#t N))\n N)", "(parameterize ((setting N)) (+ N (setting)))",
    "(guard (error (#t 2)) (+ N (point-x A)))", "(guard (error (#t 2)) (vector-set! A 0 1) N)",
    "(begin (make-vector 3000 N) N)",
    "(/ N)", "(sqrt I)", "(sqrt (square I))", "(log I)", "(atan I I)", "(asin I)", "(tan I)",
    "(normal-cdf I)", "(floor-quotient I I)", "(let-values (((V W) (floor/ I I))) M)",
    "(length L)", "(fold - 0 (reverse L))", "(list-ref L (modulo I 5))", "(list-ref L I)",
    "(cdr (or (assq 'b (list (cons 'a N) (if T (cons 'b N) A))) '(0 . 1)))",
    "(cond ((assv N (map (lambda (x) (cons x (- x))) (reverse L))) => cdr) (else N))",
    "(cond ((assoc A (cons* '(a . 1) '(#f . 2) '(1 . 3) (if T '() A))) => cdr) (else 4))",
    "(length (or (memv N L) '()))", "(length (or (member I L) '()))",
    "(apply + (vector->list (make-vector (- (modulo I 40) 1) N)))",
    "(apply + (f64vector->list (make-f64vector (modulo I 40) N)))",
    "(+ (vector-ref (make-vector 4) (to-index N)) (f64vector-ref (make-f64vector 3) 2))",
    "(f64vector-ref (f64vector N I N 2) (to-index N))",
    "(begin (f64vector-set! floats 1 N) (f64vector-ref floats 1))",
    "(let () (define-record-type local (make-local x) local? (x local-x))"
    " (local-x (if T (make-local N) A)))",
]
LIST_TEMPLATES = [*["(list N 2 N 0.5 I)", "(iota (modulo I 7) 1)"] * 3, "(iota (modulo I 300))",
                  "(append L L)", "(append-reverse L L)", "(cons* N N L)", "(drop L (modulo I 3))",
                  "(last-pair L)", "(cons N (if T '() A))", "(if T (list N) (circular-list 1 2))"]
TEST_TEMPLATES = [
    "(< N N)", "(<= N N)", "(> N N)", "(>= N N)", "(= N N)", "(zero? N)", "(negative? N)",
    "(positive? N)", "(even? I)", "(odd? I)", "(not T)", "(and T T)", "(or T T)", "(exact? N)",
    "(eqv? A I)", "(equal? I A)", "(eq? A 'a)", "(car (list T))", "A",
    "(char<? (string-ref text 2) #\\b)", "(<= I I I)", "(< N N N)",
    "(>= N N N)", "(> I N I)", "(= N I N)", "(nan? N)", "(finite? N)", "(infinite? N)",
    "(memq A '(a #f 1))", "(list? L)", "(list? A)", "(vector? (if T (vector) (values)))",
    "(memv N L)", "(member A (list \"text\" A))",
    "(char-alphabetic? (integer->char (modulo I 200)))",
    "(char-upper-case? (char-upcase (integer->char (modulo I 230))))",
    *[f"({name}? A)" for name in ["pair", "null", "symbol", "boolean", "char", "string", "vector",
                                  "number", "integer", "procedure", "point", "label"]],
]


class ProgramGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.arities = []
        self.variable_count = 0

    def generate_literal(self):
        groups = [INTEGERS[1:8], FLOATS[2:6], INTEGERS, FLOATS, OTHER_NUMBERS]
        return self.random.choice(self.random.choices(groups, [8, 8, 3, 3, 1])[0])

    def expand_template(self, template, variables, depth):
        self.variable_count += 1
        first, second = f"v{self.variable_count}", f"w{self.variable_count}"
        choose = self.random.choice
        expansions = {
            "V": lambda: first,
            "W": lambda: second,
            "N": lambda: self.generate_number(variables, depth - 1),
            "M": lambda: self.generate_number(variables + [first, second] * 2, depth - 1),
            "I": lambda: choose([choose(INTEGERS), f"(to-integer {expansions['N']()})"]),
            "T": lambda: self.expand_template(choose(TEST_TEMPLATES), variables, depth - 1),
            "L": lambda: self.expand_template(choose(LIST_TEMPLATES), variables, depth - 1),
            "A": lambda: f"(vector-ref (vector {choose(OTHER_VALUES)} {choose(OTHER_VALUES)} origin"
                         f" {expansions['N']()}) (to-index {choose(variables)}))",
        }
        return "".join(expansions[part]() if part in expansions else part for part in template)

    def generate_number(self, variables, depth):
        if depth <= 0 or self.random.random() < 0.1:
            if self.random.random() < 0.3:
                return self.generate_literal()
            return self.random.choice(variables)
        if self.arities and self.random.random() < 0.08:
            index = self.random.randrange(len(self.arities))
            template = f"\n(procedure{index}{' N' * self.arities[index]})"
        else:
            template = self.random.choice(NUMBER_TEMPLATES)
        return self.expand_template(template, variables, depth)

    def generate_procedure(self):
        name = f"procedure{len(self.arities)}"
        parameters = [f"p{index}" for index in range(self.random.choice([1, 2, 2, 3, 7, 18]))]
        body = self.generate_number(parameters + ["scale"], self.random.randint(1, 4))
        if self.random.random() < 0.3:  # Keeps every parameter live, to force spills.
            body = f"(+ {' '.join(f'(- {item})' for item in parameters)} {body} " \
                   f"{' '.join(parameters)})"
        self.arities.append(len(parameters))
        rows = " ".join(f"({' '.join(self.generate_literal() for _ in parameters)})"
                        for _ in range(30))
        return (f"(define ({name} {' '.join(parameters)})\n {body})\n"
                f"(for-each (lambda (row) (apply report {name} row)) '({rows}))\n")


def generate_program(seed, procedure_count=25):
    generator = ProgramGenerator(seed)
    return PRELUDE + "".join(generator.generate_procedure() for _ in range(procedure_count))
