"""Random sessions that store procedures in shared cells and redefine what they use.

A model with late binding gives the expected results. $ALATE_SEED_COUNT runs more sessions.
"""

import os
import random
from dataclasses import dataclass

import pytest

from harness import wait_until

SEED_COUNT = int(os.environ.get("ALATE_SEED_COUNT", "12"))
STEP_COUNT = 60

LIBRARY = """(define-library (fees) (export get-fee get-total-fee) (import (scheme base))
  (begin (define (get-fee) {}) (define (get-total-fee) (+ 1000 (get-fee)))))"""

SETUP = [LIBRARY.format(1), "(import (fees))"] + """
(define (get-rate) 1)
(define spread 1)
(define curve (vector 1))
(define-record-type instrument (make-instrument pricer) instrument? (pricer get-pricer))
(define (price-swap) (* 10 (get-rate)))
(define (price-bond) (+ spread (vector-ref curve 0)))
(define (price-option) (square 3))
(define (price-book) (+ (price-swap) (price-option) (get-fee)))
(define (make-pricer factor) (lambda () (* factor (price-bond))))
(define (call-pricer pricer) (if (instrument? pricer) ((get-pricer pricer)) (pricer)))
(define (price-all pricers) (map (lambda (p) (guard (e (#t 'raised)) (call-pricer p))) pricers))
(define (serve-thunks) (recv (('call from thunk) (reply from (thunk)))) (serve-thunks))
(define variable '())
(define local (box '()))
(define remote (await (async 'n1 (lambda () (box '())))))
(define common (call (whereis 'registry 'n0) 'get))
(define runner (spawn 'n1 serve-thunks))
(define (get-prices) (price-all (unbox common)))
(define (serve-prices) (recv (('call from _) (reply from (get-prices)))) (serve-prices))
(define reader (spawn 'n0 serve-prices))""".strip().splitlines()

START_REGISTRY = """(spawn-daemon 'n0 (lambda ()
  (register! 'registry (self))
  (let ((cell (box '())))
    (let serve () (recv (('call from 'get) (reply from cell))) (serve)))))"""
START_SESSION = """(define session (spawn 'n0 (lambda ()
  (let serve () (recv (('call from form) (reply from (eval form)))) (serve)))))"""

# The source of each pricer, and its result for given definitions.
PRICERS = {
    "price-swap": lambda d: 10 * d["rate"],
    "price-bond": lambda d: d["spread"] + d["curve"],
    "price-option": lambda d: d["square"],
    "price-book": lambda d: 10 * d["rate"] + d["square"] + d["fee"],
    "(make-pricer 2)": lambda d: 2 * (d["spread"] + d["curve"]),
    "(make-instrument price-swap)": lambda d: 10 * d["rate"],
    "(lambda () (get-rate))": lambda d: d["rate"],
    "(lambda () (price-book))": lambda d: 10 * d["rate"] + d["square"] + d["fee"],
    "(lambda () (get-total-fee))": lambda d: 1000 + d["library-fee"],
    "(lambda () (+ (square 3) (get-fee)))": lambda d: d["square"] + d["fee"],
    "(case-lambda ((x) x) (() spread))": lambda d: d["spread"],
    "(eval '(lambda () (* spread (get-rate))))": lambda d: d["spread"] * d["rate"],
    "(eval '(lambda () (square 3)))": lambda d: d["square"],
}

RUNNERS = [
    "({})",
    "(await (async {}))",
    "(await (async (lambda () (await (async {})))))",
    "(car (parallel-map (lambda (thunk) (thunk)) (list {})))",
    "(call runner {})",
    "(let ((thunk {}))"
    " (call (spawn 'n0 (lambda () (recv (('call from _) (reply from (thunk)))))) 'run))",
]


@dataclass
class StoredPricer:
    source: str
    owner: "Session"
    definitions: dict  # Those of the owner at the store.


class Session:
    """A top level: that of a REPL, or of a process on a server that evaluates its forms."""

    def __init__(self, repl, uses_eval, common_pricers):
        self.repl = repl
        self.uses_eval = uses_eval
        self.history = []
        self.definitions = {"rate": 1, "spread": 1, "curve": 1, "square": 9, "fee": 1,
                            "library-fee": 1}
        self.has_large_curve = False
        self.has_migrated = False
        self.registries = {"variable": [], "local": [], "remote": [], "common": common_pricers}
        if uses_eval:
            repl.send_input(START_SESSION)
        for form in SETUP:
            self.run_form(form)
        assert self.evaluate("(begin (set! variable '()) 'ready)") == "ready"

    def wrap_form(self, form):
        self.history.append(form)
        return f"(call session '{form})" if self.uses_eval else form

    def run_form(self, form):
        is_expression = self.uses_eval or not form.startswith(("(define", "(import"))
        source = self.wrap_form(form)
        self.repl.send_input(f"(begin {source} (if #f #f))" if is_expression else source)

    def evaluate(self, form):
        return self.repl.evaluate(self.wrap_form(form))

    def redefine_name(self, rng, number):
        name = rng.choice(["rate", "spread", "curve", "square", "fee", "library-fee"])
        if rng.random() < 0.2:
            number = self.definitions[name]
        self.definitions[name] = number
        if name == "library-fee":
            self.definitions["fee"] = number
            self.run_form(LIBRARY.format(number))
            return self.run_form("(import (fees))")
        if name == "curve":
            self.has_large_curve = rng.random() < 0.3
        form = {"rate": f"(define (get-rate) {number})",
                "spread": f"(define spread {number})",
                "curve": f"(define curve (make-vector {20000 if self.has_large_curve else 1} "
                         f"{number}))",
                "square": f"(define (square x) {number})",
                "fee": f"(define (get-fee) {number})"}[name]
        return self.run_form(f"(eval '{form})" if rng.random() < 0.2 else form)

    def store_pricer(self, rng, registry):
        source = rng.choice(list(PRICERS))
        if registry == "variable":
            store = f"(set! variable (cons {source} variable))"
        elif rng.random() < 0.5:
            store = f"(let ((p {source})) (box-update! {registry} (lambda (old) (cons p old))))"
        else:
            store = f"(set-box! {registry} (cons {source} (unbox {registry})))"
        # In another process, `eval` has another top level.
        runner = RUNNERS[0] if "eval" in source else rng.choice(RUNNERS)
        assert self.evaluate(runner.format(f"(lambda () {store} 'stored)")) == "stored"
        self.registries[registry].insert(0, StoredPricer(source, self, dict(self.definitions)))

    def clear_registry(self, registry):
        store = "(set! variable '())" if registry == "variable" else f"(set-box! {registry} '())"
        assert self.evaluate(f"(begin {get_read(registry)} {store} 'cleared)") == "cleared"
        self.registries[registry].clear()

    def may_raise(self, pricer, is_sent_remote_cell):
        """The two stated limits: a replaced name in an anonymous lambda from `eval`, and a large
        definition for a cell on another node."""
        is_from_eval = self.uses_eval or "eval" in pricer.source
        if is_from_eval and ("(square" in pricer.source or "-fee)" in pricer.source):
            return True
        uses_curve = "bond" in pricer.source or "make-pricer" in pricer.source
        return is_sent_remote_cell and self.has_large_curve and uses_curve

    def check_prices(self, rng, registry):
        runner = rng.choice(RUNNERS)
        form = runner.format(f"(lambda () (price-all {get_read(registry)}))")
        # This process knows no later definition, so it uses those of each store.
        uses_reader = registry == "common" and rng.random() < 0.3
        results = self.evaluate("(call reader 'get)" if uses_reader else form).strip("()").split()
        is_remote = registry in ("remote", "common") or self.has_migrated
        expected = []
        for pricer, result in zip(self.registries[registry], results, strict=True):
            is_known = pricer.owner is self and not uses_reader
            price = PRICERS[pricer.source](self.definitions if is_known else pricer.definitions)
            is_excused = (result == "raised" and is_known
                          and self.may_raise(pricer, is_remote and runner != RUNNERS[0]))
            expected.append(result if is_excused else str(price))
        assert results == expected, "\n".join(self.history[len(SETUP):])
        self.check_captured_prices(registry, runner)

    def check_captured_prices(self, registry, runner):
        """A thunk that captures the content has the prices of the process that has read it."""
        captured_form = runner.format("(lambda () (price-all pricers))")
        form = (f"(let* ((pricers {get_read(registry)}) (prices (price-all pricers)))"
                f" (or (pair? (memq 'raised prices)) (equal? prices {captured_form})))")
        assert self.evaluate(form) == "#t", "\n".join(self.history[len(SETUP):])

    def run_step(self, rng, number):
        registry = rng.choice(list(self.registries))
        action = rng.choices(["redefine", "store", "check", "clear", "collect", "migrate"],
                             [6, 6, 9, 1, 0.3, 1 if self.uses_eval else 0])[0]
        if action == "redefine":
            self.redefine_name(rng, number)
        elif action == "store":
            self.store_pricer(rng, registry)
        elif action == "check":
            self.check_prices(rng, registry)
        elif action == "clear":
            self.clear_registry(registry)
        elif action == "collect":
            self.run_form("(collect-garbage)")
        else:
            self.has_migrated = True
            self.run_form(f"(migrate! (self) '{rng.choice(['n0', 'n1'])})")


def get_read(registry):
    return "variable" if registry == "variable" else f"(unbox {registry})"


@pytest.mark.parametrize("uses_eval", [False, True])
def test_stored_procedures_use_the_newest_known_definitions(alate, uses_eval):
    cluster = alate.start_cluster(2)
    cluster.evaluate(START_REGISTRY)
    for seed in range(SEED_COUNT):
        print(f"seed {seed}")
        rng = random.Random(seed)
        common_pricers = []
        sessions = [Session(cluster.start_repl(), uses_eval, common_pricers),
                    Session(cluster.start_repl(), False, common_pricers)]
        sessions[0].clear_registry("common")
        for step in range(STEP_COUNT):
            rng.choices(sessions, [3, 1])[0].run_step(rng, 100 + step)
        for session in sessions:
            assert "error" not in session.repl.get_errors()
            session.repl.close()


def test_nested_task_uses_newest_definition_of_captured_content(alate):
    """The outer task runs on n1, which gets the procedure but never a cell."""
    repl = alate.start_cluster(2).start_repl()
    for form in ["(define (get-rate) 1)",
                 "(define cell (await (async 'n0 (lambda () (box '())))))",
                 "(set-box! cell (list (lambda () (get-rate))))",
                 "(define pricers (unbox cell))",
                 "(define (get-rate) 2)",
                 "(define (price-on node) (await (async node (lambda () ((car pricers))))))"]:
        repl.evaluate(form)
    result = repl.evaluate("(await (async 'n1 (lambda () (map price-on '(n0 n1)))))")
    assert result == "(2 2)", repl.get_errors()


def test_equal_source_of_two_clients_is_one_code_on_a_server(alate):
    cluster = alate.start_cluster(1)
    terms = " ".join(f"(* x {index}.5)" for index in range(200))
    sizes = []
    for client_index in range(3):
        repl = cluster.start_repl()
        # The clients differ in their binding indexes and generations, but not in line numbers.
        definitions = [f"(define (other-{index} x) (square x))" for index in range(client_index)]
        repl.evaluate(f"(begin 0 {' '.join(definitions)})")
        repl.evaluate(f"(define (add-terms x) (+ {terms}))")
        repl.evaluate("""(define (hold-code)
          (recv (('call from _) (reply from (node-stats))))
          (add-terms 1)
          (hold-code))""")
        repl.evaluate("(define holder (spawn 'n0 hold-code))")
        sizes.append(int(repl.evaluate("(cdr (assq 'code-bytes (call holder 'get)))")))
    assert max(sizes[1:]) < sizes[0] + 2000, sizes


def test_replaced_builtin_leaves_equal_procedure_of_another_client(alate):
    cluster = alate.start_cluster(1)
    first, second = cluster.start_repl(), cluster.start_repl()
    for repl in first, second:
        repl.evaluate("(define (make-pricer x) (lambda () (square x)))")
        repl.evaluate("(define own (await (async 'n0 (lambda () (make-pricer 3)))))")
    first.evaluate("(dataset-put! 'pricer own)")
    first.evaluate("""(spawn 'n0 (lambda ()
      (register! 'holder (self))
      (recv (('call from _) (reply from own)))))""")
    wait_until(lambda: second.evaluate("(pid? (whereis 'holder 'n0))") == "#t")
    second.evaluate("(define foreign (call (whereis 'holder 'n0) 'get))")
    assert second.evaluate("(equal? own foreign)") == "#t"
    assert second.evaluate("(equal? own (dataset-ref 'pricer))") == "#t"
    second.evaluate("(define local (make-pricer 3))")
    second.evaluate("(define (square x) 0)")
    assert second.evaluate("(list (local) (own) (foreign))") == "(0 9 9)", second.get_errors()
