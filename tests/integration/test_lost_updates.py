"""Composes read-then-store programs from the checked paths of docs/shared-cells.md.

The cell holds 1 at the read. The model: alone, the store succeeds. If another process adds 100
between the read and the store, the store raises and the cell holds 101.
"""

import os
import random
import re
import signal

import pytest

SEED_COUNT = int(os.environ.get("ALATE_RANDOM_PROGRAM_COUNT", 24))
PROGRAMS_PER_SESSION = 6
# Of other boxes, past each size at which the runtime changes how it records reads.
BOX_COUNTS = [3, 20, 200, 7000]

# In each template, @ is the index of the program. Each entry is (expression, definitions).
CELLS = [  # (binding, read, store of VALUE)
    ("total@ 1", "total@", "(set! total@ VALUE)"),
    ("total@ (box 1)", "(unbox total@)", "(set-box! total@ VALUE)")]
READS = [
    ("READ", []),
    ("(get@)", ["(define (get@) READ)"]),
    ("(outer-get@)", ["(define (get@) READ)", "(define (outer-get@) (* 1 (get@)))"])]
# Each evaluates BODY with `old` bound to a value that depends on the previous `old`.
DERIVATIONS = ["(let ((old (* old 1))) BODY)",
               "(let* ((row (list 0 old)) (old (cadr row))) BODY)",
               "(let-values (((old zero) (values old 0))) BODY)",
               "(guard (raised ((symbol? raised) #f)) BODY)",
               "(for-each (lambda (index) BODY) '(0))"]
# Each is VALUE, combined with reads of the `zeros`, which are other boxes that hold 0.
ACCUMULATIONS = [
    "(+ VALUE (fold (lambda (cell sum) (+ sum (unbox cell))) 0 zeros@))",
    "(+ (fold (lambda (cell sum) (+ sum (unbox cell))) 0 zeros@) VALUE)"]
LOOP = """(let loop ((cells zeros@) (old old))
            (if (pair? cells) (loop (cdr cells) (+ old (unbox (car cells)))) BODY))"""
CALL_THUNK = "(define (call-thunk@ thunk) (thunk))"
CALL_WITH = "(define (call-with@ procedure value) (procedure value))"
SETTER = "(define (put@! value) STORE[value])"
# Each stores (+ old 1).
VALUE_STORES = [
    ("STORE[(+ old 1)]", []),
    ("(put@! (+ old 1))", [SETTER]),
    ("(apply put@! (list (+ old 1)))", [SETTER]),
    ("(forward@! old)", [SETTER, "(define (forward@! value) (put@! (+ value 1)))"]),
    ("(accumulate@! zeros@ old)",
     [SETTER, """(define (accumulate@! cells sum)
                   (if (pair? cells)
                       (accumulate@! (cdr cells) (+ sum (unbox (car cells))))
                       (put@! (+ sum 1))))"""]),
    ("(call-with@ put@! (+ old 1))", [SETTER, CALL_WITH]),
    ("(await (async (lambda () STORE[(+ old 1)])))", []),
    ("(parallel-map (lambda (value) STORE[(+ value 1)]) (list old))", []),
    ("(await (start@ (lambda () STORE[(+ old 1)])))", ["(define start@ async)"]),
    ("(await (call-with@ async (lambda () (put@! (+ old 1)))))", [SETTER, CALL_WITH]),
    ("(let ((store! (lambda (step) STORE[(+ old step)]))) (map@ store! '(1)))",
     ["(define map@ (if (pair? (nodes)) parallel-map map))"])]
TESTS = ["(when (= old 1) BODY)", "(case old ((1) BODY))",
         "(begin (unless (= old 1) (error \"unexpected content\" old)) BODY)",
         "(begin (for-each (lambda (value) (when (even? value) (raise value))) (list old)) BODY)",
         "(call/cc (lambda (return) (when (even? old) (return #f)) BODY))",
         "(cond ((= old 5) STORE[5]) ((odd? old) BODY))"]
MARK = "(define (mark@!) STORE[2])"
# Each stores the literal 2. Those that pin the test succeed after the branch's own tasks.
NAMED_LITERAL_STORES = [("STORE[2]", []), ("(mark@!)", [MARK])]
PINNED_LITERAL_STORES = [
    ("(call-thunk@ mark@!)", [MARK, CALL_THUNK]),
    ("(call-thunk@ (lambda () STORE[2]))", [CALL_THUNK]),
    ("((car handlers@))", [MARK, "(define handlers@ (list mark@!))"]),
    ("(dynamic-wind (lambda () #f) (car handlers@) list)",
     [MARK, "(define handlers@ (list mark@!))"]),
    ("(await (async mark@!))", [MARK]),
    ("(await (async (lambda () (call-thunk@ mark@!))))", [MARK, CALL_THUNK]),
    ("(run-task@ mark@!)", [MARK, "(define (run-task@ thunk) (await (async thunk)))"])]
OWN_TASKS = ["(parallel-map (lambda (step) STORE[(+ READ step)]) '(1 2))",
             "(await (async (lambda () (await (async (lambda () STORE[(+ READ 3)]))))))"]
ADDITION = """(begin (spawn-monitor (lambda () STORE[(+ READ 100)]))
                     (recv (('down _ _ _) #t)))"""


def generate_body(rng, is_contended):
    """Returns code that stores 2 in the cell, of which `old` is a read, and its definitions."""
    statements = [ADDITION] if is_contended else []
    if rng.random() < 0.5:
        statements.append("(number->string READ)")
    if rng.random() < 0.3:
        statements.append("(for-each unbox zeros@)")
    is_guarded = rng.random() < 0.5
    store = rng.choice(NAMED_LITERAL_STORES + PINNED_LITERAL_STORES if is_guarded else VALUE_STORES)
    if store in PINNED_LITERAL_STORES and not is_contended and rng.random() < 0.7:
        statements.insert(0, rng.choice(OWN_TASKS))
    body = f"(begin {' '.join(statements)} {store[0]})"
    wrappers = rng.choices(DERIVATIONS, k=rng.randrange(3))
    if is_guarded:
        wrappers.insert(rng.randrange(len(wrappers) + 1), rng.choice(TESTS))
    if rng.random() < 0.3:
        wrappers.append(LOOP)
    for wrapper in wrappers:
        body = wrapper.replace("BODY", body)
    return body, store[1]


def generate_program(rng, index, is_repl):
    """Returns top-level forms that print one line, and that line."""
    is_contended = rng.random() < 0.6
    binding, read, store = rng.choice(CELLS)
    read_source, read_definitions = rng.choice(READS)
    body, store_definitions = generate_body(rng, is_contended)
    read_source = rng.choice(["VALUE", *ACCUMULATIONS]).replace("VALUE", read_source)
    zeros = f"(map box (make-list {rng.choice(BOX_COUNTS)} 0))"
    if rng.random() < 0.7:
        zeros = f"(await (async (lambda () {zeros})))"
    definitions = [f"(define zeros@ {zeros})", *read_definitions, *store_definitions]
    update = f"(let ((old {read_source})) {body})"
    report = """(format #t "~a ~a~%" (guard (raised ((lost-update? raised) 'conflict))
                                        (update@) 'stored) READ)"""
    sharing = ["(await (async (lambda () (procedure? update@))))"] * rng.randrange(2)
    if rng.random() < 0.3:
        # A local procedure with one call would be part of its caller.
        helpers = [CALL_THUNK] * definitions.count(CALL_THUNK)
        definitions = [form for form in definitions if form not in helpers]
        forms = [*helpers, f"(let (({binding}))", *definitions, f"(define (update@) {update})",
                 *sharing, report, ")"]
    else:
        procedures = [form for form in definitions if form.startswith("(define (")]
        procedures.append(f"(define (update@) {update})")
        rng.shuffle(procedures)
        # At the REPL, a procedure may first be defined as a stub.
        stubs = [re.match(r"\(define \(.*?\)", form)[0] + " 1)"
                 for form in procedures if is_repl and rng.random() < 0.3]
        variables = [form for form in definitions if form not in procedures]
        # An expression makes the REPL compile the callers of the preceding definitions again.
        procedures = [form + "\n#f" * rng.randrange(2) for form in procedures]
        forms = [f"(define {binding})", *stubs, *procedures, *variables, *sharing, report]
    source = re.sub(r"STORE\[(.*?)\]", lambda match: store.replace("VALUE", match[1]),
                    "\n".join(forms))
    source = source.replace("READ", read).replace("@", str(index))
    return source, "conflict 101" if is_contended else "stored 2"


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_store_raises_exactly_after_a_concurrent_write(alate, seed):
    rng = random.Random(seed)
    is_repl = seed % 2 == 0
    programs = [generate_program(rng, index, is_repl) for index in range(PROGRAMS_PER_SESSION)]
    source = """(define (lost-update? raised)
                  (string-contains (error-object-message raised) "would be lost"))
             """ + "\n".join(source for source, _ in programs)
    path = alate.create_path("updates.scm")
    path.write_text(source)
    result = (alate.run_command("repl", "--nodes=2", input=source) if is_repl
              else alate.run_command("run", "--nodes=2", path))
    outcomes = re.findall(r"^(?:conflict|stored) \d+$", result.stdout, re.MULTILINE)
    assert len(outcomes) == len(programs), result.stderr
    for (program, expected), outcome in zip(programs, outcomes):
        assert outcome == expected, program


# Each holds 1 at the read, and has the concurrent write, which first sends the cell, at ADD.
FIRST_SEND_UPDATES = [
    "STORE[(+ (get-old@) 1)]",
    "(let ((old (get-old@))) STORE[(+ old 1)])",
    "(let ((old (let ((first READ)) ADD (number->string READ) first))) STORE[(+ old 1)])",
    "(put@! (+ (get-old@) 1))",
    "(when (= (get-old@) 1) STORE[2])",
    "STORE[(+ ((car getters@)) 1)]",
    "(when-idle@ (lambda () ADD (number->string READ) STORE[2]))",
    "(when-idle@ (lambda () (when-idle@ list) ADD (await (async (lambda () STORE[2])))))"]
# Each reads the cell only after that write, or stores outside the test.
FIRST_SEND_OVERWRITES = [
    "STORE[(+ (get-new@) -99)]",
    "(let ((new (get-new@))) STORE[(+ new -99)])",
    "(begin (when-idle@ list) ADD STORE[2])",
    "(when-idle@ (lambda () STORE[1] ADD STORE[2]))"]
FIRST_SEND_DEFINITIONS = [
    "(define (get-new@) ADD (number->string READ) READ)",
    "(define (get-old@) (let ((old READ)) (get-new@) old))",
    "(define getters@ (list get-old@))",
    "(define (when-idle@ thunk) (when (= READ 1) (thunk)))", SETTER]


@pytest.mark.parametrize("has_earlier_read", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("cell", CELLS)
def test_first_send_does_not_change_the_outcome(alate, cell, is_shared, has_earlier_read):
    binding, read, store = cell
    programs = []
    for index, update in enumerate(FIRST_SEND_UPDATES + FIRST_SEND_OVERWRITES):
        forms = [f"(define {binding})", *FIRST_SEND_DEFINITIONS,
                 *["(await (async (lambda () READ)))"] * is_shared,
                 *["(number->string READ)"] * has_earlier_read,
                 f"""(guard (raised ((string-contains (error-object-message raised) "be lost") #f))
                       {update})""", "(write READ) (newline)"]
        source = re.sub(r"STORE\[(.*?)\]", lambda match: store.replace("VALUE", match[1]),
                        "\n".join(forms).replace("ADD", ADDITION))
        programs.append(source.replace("READ", read).replace("@", str(index)))
    path = alate.create_path("updates.scm")
    path.write_text("\n".join(programs))
    totals = alate.run_command("run", "--nodes=2", path).stdout.split()
    assert list(zip(FIRST_SEND_UPDATES + FIRST_SEND_OVERWRITES, totals, strict=True)) == (
        [(update, "101") for update in FIRST_SEND_UPDATES]
        + [(update, "2") for update in FIRST_SEND_OVERWRITES])


@pytest.mark.parametrize("update", [
    "UPDATE", "(await (async (lambda () UPDATE)))", "(parallel-map (lambda (_) UPDATE) '(1))",
    "(do ((index 0 (+ index 1))) ((= index 5000)) (set! is-armed (= index 4999)) UPDATE)"])
@pytest.mark.parametrize("cell", CELLS)
def test_running_update_follows_redefinitions_of_its_operand(alate, cell, update):
    binding, read, store = cell
    # Of each pair of bodies, the second is in effect. The first makes the update be compiled again.
    bodies = [("1", "(let ((old READ)) ADD (* old (if is-armed 1 0)))", "101"),
              ("(begin (put@! 1) 1)", "(let ((old READ)) ADD (if is-armed old 0))", "101"),
              ("1", "(begin (display READ) (newline) ADD (if is-armed 1 0))", "102")]
    for first_body, second_body, expected in bodies:
        source = f"""(define {binding}) (define is-armed #t) {SETTER} (define (get-amount) 0)
          (define (add-concurrently!) (when is-armed {ADDITION}))
          (define (run-update)
            (eval '(define (get-amount) {first_body}))
            (eval '(define (get-amount) {second_body.replace("ADD", "(add-concurrently!)")}))
            {update.replace("UPDATE", "STORE[(+ READ (get-amount))]")})
          (await (async (lambda () READ)))
          (guard (raised ((string-contains (error-object-message raised) "be lost") #f))
            (run-update))
          (write READ)"""
        source = re.sub(r"STORE\[(.*?)\]", lambda match: store.replace("VALUE", match[1]), source)
        path = alate.create_path("update.scm")
        path.write_text(source.replace("READ", read).replace("@", ""))
        assert alate.run_command("run", "--nodes=2", path).stdout.split()[-1] == expected, source


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_pin_ends_with_its_repl_input(alate, is_interrupted):
    repl = alate.start_repl()
    repl.evaluate("""(define state (box 0))
                     (await (async (lambda () state)))
                     (define (finish!) (set-box! state 1))
                     (define (when-idle thunk) (when (= (unbox state) 0) (thunk)))
                     (define (add-concurrently!)
                       (spawn-monitor (lambda () (box-add! state 100)))
                       (recv (('down _ _ _) #t)))""")
    ending = "(sleep 1000)" if is_interrupted else '(error "expected failure")'
    repl.send_input(f"""(when-idle (lambda ()
                          (add-concurrently!)
                          (guard (raised (#t (display "pinned\\n"))) (finish!))
                          {ending}))""")
    assert repl.read_line() == "pinned"
    if is_interrupted:
        repl.process.send_signal(signal.SIGINT)
    repl.wait_for_error("interrupted" if is_interrupted else "expected failure")
    assert repl.evaluate("(begin (finish!) (unbox state))") == "1"
