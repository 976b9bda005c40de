"""Random REPL sessions that import, reload, override and assign names, with three oracles.

- A procedure in any container returns what its body returns when it is evaluated afresh.
- A frozen, received or stored copy returns what it returned when it was made.
- A failed import changes no result.

$ALATE_SEED_COUNT runs more sessions.
"""

import itertools
import json
import os
import random

import pytest

SEED_COUNT = int(os.environ.get("ALATE_SEED_COUNT", "40"))
STEP_COUNT = 50
EXPORTS = ["fa", "fb", "square"]
NAMES = [*EXPORTS, "p:fa", "ma", "abs", "own"]
BASE_IMPORTS = ["(base)", "(prefix (base) p:)", "(mid)", "(only (base) fa)",
                "(rename (only (base) fb) (fb fa))"]
IMPORTS = [*BASE_IMPORTS, "(core)", "(prefix (core) p:)"]

SETUP = """
(define (try thunk)
  (guard (e (#t (format "~a ~a" (error-object-message e) (error-object-irritants e)))) (thunk)))
(define (check-result step expected actual may-raise?)
  (format #t "~a~%"
          (if (or (equal? expected actual)
                  (and may-raise? (string? actual) (string-contains actual "previous definition")))
              "@ok"
              (list '@wrong step expected actual))))
(define (serve-thunks) (recv (('call from thunk) (reply from (try thunk)))) (serve-thunks))
(define server (spawn 'n0 serve-thunks))
(define (make-remote-box content)
  (let ((cell (await (async 'n0 (lambda () (box #f)))))) (set-box! cell content) cell))
(define (make-weak-entry key value)
  (let ((table (make-weak-table))) (weak-table-set! table key value) table))
(define (echo value) (await (async 'n0 (lambda () value))))
(define key (list 'key))
(define (own x) 0)
(import (base) (prefix (base) p:) (mid))"""

RUNNERS = ["(try {})", "(await (async (lambda () (try {}))))", "(call server {})"]

# How the variable `u` holds the procedure `p`, how to get it, and its reach. Only its owner can
# call one with the reach "owner". If it is "opaque", a send may omit a definition that it needs.
CONTAINERS = [
    ("{p}", "{u}", "all"),
    ("(list {p})", "(car {u})", "all"),
    ("(let ((v (make-vector 200000 0))) (vector-set! v 0 {p}) (echo v) v)", "(vector-ref {u} 0)",
     "all"),
    ("(box {p})", "(unbox {u})", "all"),
    ("(make-remote-box {p})", "(unbox {u})", "opaque"),
    ("(make-remote-box (lambda () {p}))", "((unbox {u}))", "opaque"),
    ("((unbox (make-remote-box (lambda () {p}))))", "{u}", "all"),
    ("(make-weak-entry 'key {p})", "(weak-table-ref {u} 'key)", "opaque"),
    ("(freeze (vector (make-weak-entry 'key {p})))", "(weak-table-ref (vector-ref {u} 0) 'key)",
     "opaque"),
    ("(vector (make-weak-entry 'key {p}))", "(weak-table-ref (vector-ref {u} 0) 'key)", "opaque"),
    ("(make-weak-entry key {p})", "(weak-table-ref {u} key)", "owner"),
    ("(memoize (lambda () {p}))", "({u})", "all"),
    ("(memoize {p})", "{u}", "all"),
]

# Each makes a copy of `p` that keeps its definitions, also in a shared cell.
COPIES = [
    "(freeze {p})",
    "(car (await (async (lambda () (freeze (list {p}))))))",
    "(car (freeze (list (echo {p}))))",
    "(vector-ref (freeze (echo (make-vector 200000 (echo {p})))) 0)",
    "(thaw (freeze {p}))",
    "(deserialize (serialize {p}))",
    "(job-result (job-submit '{u} (let ((p {p})) (lambda () p))))",
    "((job-result (job-submit '{u} (lambda () (lambda () {p})))))",
]


class Session:
    def __init__(self, seed, directory):
        self.rng = random.Random(seed)
        self.directory = directory
        self.numbers = itertools.count(1)
        # A copy shares an assigned variable, so a session has either copies or assignments.
        self.has_assignments = seed % 2 == 0
        # A macro is no value, so a session either passes exports as values or makes them macros.
        self.has_macros = seed % 3 == 0
        self.forms = []
        self.followers = []  # (body, expression for the procedure, reach)
        self.copies = []  # (variable with the first result, expression for the procedure)
        self.check_count = 0
        self.write_library("core")
        self.write_library("base")
        self.write_file("mid.sld", """(define-library (mid) (export ma)
          (import (except (alate) square) (base))
          (begin (define (ma x) (list (fa 1) (square 1)))))""")
        for name in ["core", "base", "mid"]:
            self.forms.append(f'(load "{directory}/{name}.sld")')
        self.forms.append(SETUP)

    def write_file(self, name, text):
        self.forms.append(f'(call-with-output-file "{self.directory}/{name}"'
                          f" (lambda (port) (write-string {json.dumps(text)} port)))")

    def write_library(self, library, fails=False):
        exports, body, imports = [], [], ["(except (alate) square)"]
        kinds = ["procedure", "rename", "data"] + ["assigned"] * self.has_assignments
        kinds += ["reexport"] * (library == "base") + ["macro"] * (fails and self.has_macros)
        for name in EXPORTS:
            kind, number = self.rng.choice(kinds), next(self.numbers)
            exports.append(f"(rename inner-{name} {name})" if kind == "rename" else name)
            if kind == "reexport":
                imports.append(f"(only (core) {name})")
                continue
            body.append({
                "procedure": f"(define ({name} x) {number})",
                "rename": f"(define (inner-{name} x) {number})",
                "data": f"(define v-{name} (vector {number}))"
                        f" (define ({name} x) (vector-ref v-{name} 0))",
                "assigned": f"(define {name} #f) (set! {name} (lambda (x) {number}))",
                "macro": f"(define-syntax {name} (syntax-rules () ((_ x) {number})))"}[kind])
        if library == "base":
            exports.append("fm")
            body.append(self.rng.choice(["(define (fm x) {})",
                                         "(define-syntax fm (syntax-rules () ((_ x) {})))"])
                        .format(next(self.numbers)))
        if fails:
            body.insert(self.rng.randrange(len(body) + 1), '(error "expected failure")')
        self.write_file(f"{library}.sld",
                        f"(define-library ({library}) (export {' '.join(exports)})"
                        f" (import {' '.join(imports)}) (begin {' '.join(body)}))")

    def add_check(self, expected, actual, may_raise=False):
        self.check_count += 1
        flag = "#t" if may_raise else "#f"
        self.forms.append(f"(check-result {len(self.forms)} {expected} {actual} {flag})")

    def generate_body(self):
        templates = ["(list ({} 1) ({} 1))", "({} 1)", "(map (lambda (f) (f 1)) (list {} {}))"]
        template = self.rng.choice(templates[:2] if self.has_macros else templates)
        return template.format(*self.rng.sample(NAMES, 2))

    def store_follower(self, variable):
        body = self.generate_body()
        # `memoize` does not compare the assigned variables of its own procedure.
        containers = CONTAINERS[:-1] if self.has_assignments else CONTAINERS
        container, access, reach = self.rng.choice(containers)
        self.forms.append(f"(define {variable} {container.format(p=f'(lambda () {body})')})")
        self.followers.append((body, access.format(u=variable), reach))

    def store_copy(self, variable):
        procedure = f"(lambda () {self.generate_body()})"
        if self.rng.random() < 0.2:
            # A received procedure keeps its definitions until it is stored in a shared cell.
            copy, (container, access, _) = f"(echo {procedure})", self.rng.choice(CONTAINERS[:3])
        else:
            copy = self.rng.choice(COPIES).format(p=procedure, u=variable)
            container, access, _ = self.rng.choice(CONTAINERS[:5])
        self.forms += [f"(define {variable} {container.format(p=copy)})",
                       f"(define {variable}-result (try {procedure}))"]
        self.copies.append((f"{variable}-result", access.format(u=variable)))

    def check_procedures(self):
        for body, access, reach in self.rng.sample(self.followers, min(3, len(self.followers))):
            runner = RUNNERS[0] if reach == "owner" else self.rng.choice(RUNNERS)
            self.add_check(f"(try (lambda () {body}))", runner.format(f"(lambda () ({access}))"),
                           may_raise=reach == "opaque" and runner != RUNNERS[0])
        for result, access in self.rng.sample(self.copies, min(2, len(self.copies))):
            self.add_check(result, self.rng.choice(RUNNERS).format(f"(lambda () ({access}))"))

    def import_libraries(self, imports):
        """The library files are beside the importing file."""
        self.write_file("import.scm", f"(import {imports})")
        self.forms.append(f'(load "{self.directory}/import.scm")')

    def fail_import(self):
        calls = " ".join(f"(try (lambda () ({name} 1)))" for name in [*NAMES, "fm"])
        self.import_libraries("(only (core)) (only (mid))")
        self.forms.append(f"(define previous-results (list {calls}))")
        self.write_library("base", fails=True)
        self.import_libraries(self.rng.choice(BASE_IMPORTS))
        self.add_check("previous-results", f"(list {calls})")
        self.check_procedures()
        self.write_library("base")

    def run_step(self, step):
        name, number = self.rng.choice(NAMES), next(self.numbers)
        action = self.rng.choices(
            ["store", "check", "edit", "import", "define", "load", "fail",
             "assign" if self.has_assignments else "copy"], [4, 5, 2, 2, 2, 1, 1, 2])[0]
        if action == "store":
            self.store_follower(f"u{step}")
        elif action == "copy":
            self.store_copy(f"u{step}")
        elif action == "check":
            self.check_procedures()
        elif action == "edit":
            self.write_library(self.rng.choice(["core", "base"]))
            self.import_libraries(self.rng.choice(IMPORTS))
        elif action == "import":
            self.import_libraries(self.rng.choice(IMPORTS))
        elif action == "define":
            self.forms.append(f"(define ({name} x) {number})")
        elif action == "assign":
            self.forms.append(f"(set! {name} (lambda (x) {number}))")
        elif action == "fail":
            self.fail_import()
        else:
            text = self.rng.choice(["(import {2}) (define ({0} x) {1})", "(list 1) (import {2})",
                                    "(define ({0} x) {1}) (import {2})"])
            self.write_file("definitions.scm", text.format(name, number, self.rng.choice(IMPORTS)))
            self.forms.append(f'(load "{self.directory}/definitions.scm")')


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_procedures_follow_or_keep_their_definitions(alate, tmp_path, seed):
    session = Session(seed, tmp_path)
    for step in range(STEP_COUNT):
        session.run_step(step)
    source = "\n".join(session.forms)
    (tmp_path / "session.scm").write_text(source)
    result = alate.run_command("repl", "--nodes=1", "--threads=1", input=source, check=False)
    lines = [line for line in result.stdout.splitlines() if "@" in line]
    assert [line for line in lines if line != "@ok"] == [], tmp_path
    assert len(lines) == session.check_count, result.stderr
