"""The Python package: conversions, errors, interrupts and the lifetime of a session."""

import contextlib
import datetime
import gc
import math
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from fractions import Fraction

import numpy
import pandas
import pytest

from alate import Error, Handle, Symbol, connect, start
from harness import EXECUTABLE, REPOSITORY_ROOT, is_process_running, wait_until


@pytest.fixture(scope="module")
def session():
    with start(threads=2, executable=EXECUTABLE) as lone_session:
        yield lone_session


def write_value(session, value):
    return session.call("format", "~s", value)


@pytest.mark.parametrize("value, text", [
    (7, "7"), (-2**63, "-9223372036854775808"), (2**64, "18446744073709551616"), (-0.0, "-0.0"),
    (Fraction(-1, 3), "-1/3"), (Decimal("1.10"), "11/10"), (True, "#t"), (None, "#f"),
    ('a") (exit) ("λ', r'"a\") (exit) (\"λ"'), (Symbol("two words"), "|two words|"),
    (b"\0\xff", "#u8(0 255)"), ((1, [2.5, ()]), "(1 (2.5 ()))"), (range(2), "(0 1)"),
    (numpy.float32(0.5), "0.5"), (numpy.int8(-3), "-3"), (numpy.bool_(True), "#t"),
    (numpy.array([[1, 2], [3, 4]], ">i2").T, "#(#s16(1 3) #s16(2 4))"),
    (numpy.arange(6.0)[::-2], "#f64(5.0 3.0 1.0)"), (numpy.zeros((2, 0)), "#(#f64() #f64())"),
    (numpy.array([True, False]), "(#t #f)"), (numpy.array(["a"]), '("a")'),
    (numpy.ma.masked_equal([1, 2], 2), "(1 #f)"), (pandas.Series([1.5]), "#f64(1.5)"),
    (pandas.Series([1.5, None]), "(1.5 #f)"), (pandas.NA, "#f"), (pandas.NaT, "#f"),
    (datetime.date(2027, 1, 8), '"2027-01-08"'), (numpy.datetime64("2027-01-08"), '"2027-01-08"'),
])
def test_python_value_has_its_scheme_form(session, value, text):
    assert write_value(session, value) == text


def generate_value(generator, depth):
    atoms = [lambda: generator.getrandbits(generator.choice([3, 62, 63, 64, 200])) - 4,
             lambda: generator.choice([generator.random(), 1e-300, -math.inf]),
             lambda: Fraction(2 * generator.getrandbits(70) + 1, -2**generator.randint(1, 70)),
             lambda: generator.random() < 0.5, lambda: generator.randbytes(3),
             lambda: "".join(generator.choices("a\0é😀\n", [9, 0.1, 1, 1, 1], k=3)),
             lambda: Symbol(generator.choice(["", "a", "λ b"]))]
    kind = generator.randrange(4) if depth else 0
    length = generator.choice([0, 1, 3, 20])
    make_atom = generator.choice(atoms)
    if kind == 0:
        return make_atom()
    if kind == 1:
        return [make_atom() for _ in range(length)]
    if kind == 2:
        return [generate_value(generator, depth - 1) for _ in range(length)]
    return {make_atom(): generate_value(generator, depth - 1) for _ in range(length)}


def test_random_values_return_unchanged(session):
    generator = random.Random(1)
    for _ in range(300):
        value = generate_value(generator, 3)
        assert repr(session.call("values", value)) == repr(value)


@pytest.mark.parametrize("code", "i1 u2 i2 u4 i4 u8 i8 f4 f8".split())
def test_array_returns_with_its_type_and_is_a_copy(session, code):
    array = numpy.arange(100).astype(code)
    result = session.call("values", array)
    session.call("values", array + 1)
    assert result.dtype == array.dtype and (result == array).all() and result.flags.writeable


def test_matrix_returns_as_a_list_of_rows(session):
    matrix = numpy.arange(24.0).reshape(2, 3, 4)
    result = session.call("values", matrix)
    assert isinstance(result[0], list) and numpy.array_equal(result, matrix)
    rows = session.evaluate("(list (f64vector 1.0) (f64vector 2.0 3.0) (s8vector 4))")
    assert [row.tolist() for row in rows] == [[1], [2, 3], [4]] and rows[2].dtype == numpy.int8


def test_scheme_results(session):
    assert session.evaluate("(vector 1 '(a) (bytevector 1))") == [1, [Symbol("a")], b"\1"]
    assert session.evaluate("(values 1 2)") == (1, 2)
    assert session.evaluate("(define unused 1)") is None
    assert session.evaluate("") is None
    assert session.evaluate("(alist->hash-table '(((1 2) . 3)))") == {(1, 2): 3}
    assert session.call("hash-table-ref", {("a", 1): 5}, ["a", 1]) == 5


def test_table_returns_with_its_types_and_nulls(session):
    frame = pandas.DataFrame({
        "price": [1.5, math.nan, 3.0], "quantity": [1, 2, 2**62], "desk": ["fx", None, ""],
        "limit": pandas.array([2**60 + 1, None, 3], "Int64"), "open": [True, False, False],
        "ratio": [Fraction(1, 3), None, 2**70]})
    session.define("frame", frame)
    assert session.evaluate("(cadr (table->rows frame))") == [False, 2] + [False] * 4
    pandas.testing.assert_frame_equal(session.evaluate("frame"), frame)
    mixed = session.evaluate("(make-table '((pnl 0 1.5 #f)))")
    pandas.testing.assert_frame_equal(mixed, pandas.DataFrame({"pnl": [0, 1.5, math.nan]}))


@pytest.mark.parametrize("row_count", [7, 2000])
@pytest.mark.parametrize("strings", [["fx"], ["", None], ["a\0b", "a\0c", None, "Zürich", "a"]])
def test_repeated_text_returns_unchanged(session, strings, row_count):
    values = random.Random(1).choices(strings, k=row_count)
    frame = pandas.DataFrame({"desk": values})
    session.define("frame", frame)
    assert session.evaluate("(table-column frame 'desk)") == [
        False if value is None else value for value in values]
    pandas.testing.assert_frame_equal(session.evaluate("frame"), frame)


def test_table_keeps_its_index_unless_that_numbers_the_rows(session):
    frame = pandas.DataFrame({"desk": pandas.Categorical(["a", "b"]), 5: [1, 2]})
    assert session.call("table-column-names", frame[frame[5] > 1]) == [Symbol("desk"), Symbol("5")]
    for indexed_frame in frame.set_index("desk"), frame.set_index("desk", drop=False):
        assert session.call("table->rows", indexed_frame) == [["a", 1], ["b", 2]]
    assert session.call("table-row-count", frame[:0]) == 0
    assert session.call("table-column-names", pandas.DataFrame()) == []


def test_times_become_the_text_of_parse_dates(session):
    frame = pandas.DataFrame({
        "day": pandas.to_datetime(["2027-01-08", None]),
        "local": pandas.to_datetime(["2027-01-08 00:00:00.000", "2027-01-08 09:30:00.250"]),
        "zoned": pandas.to_datetime(["2027-01-08 21:30:00.5-05:00", None])})
    columns = [session.call("table-column", frame, Symbol(name)) for name in frame]
    assert columns == [["2027-01-08", False],
                       ["2027-01-08", "2027-01-08 09:30:00.25"],
                       ["2027-01-09T02:30:00.5+00:00", False]]
    assert [session.call("parse-dates", column) for column in columns] == columns


def test_handle_keeps_identity_and_is_callable(session):
    session.evaluate("(define cell (box 1))")
    cell, add_one, pair = session.evaluate("(list cell (lambda (x) (+ x 1)) '(1 . 2))")
    assert session.call(session.evaluate("(lambda (x) (eq? x cell))"), cell) is True
    assert session.call("map", add_one, [1, 2]) == [2, 3]
    assert repr(pair) == "<alate.Handle (1 . 2)>"
    with start(threads=1, executable=EXECUTABLE) as other_session:
        with pytest.raises(ValueError, match="another session"):
            other_session.call("values", cell)


def test_cyclic_or_deep_result_has_a_handle(session):
    assert isinstance(session.evaluate("'#0=(1 . #0#)"), Handle)
    assert [type(element) for element in session.evaluate("'#0=#(#0# #0#)")] == [Handle, Handle]
    value = session.evaluate("(fold (lambda (index value) (list value)) 0 (iota 100000))")
    while isinstance(value, list):
        value = value[0]
    assert session.call("pair?", value) is True


def test_collected_handles_free_their_values():
    with start(threads=2, max_memory="512M", executable=EXECUTABLE) as small_session:
        for _ in range(100):
            assert isinstance(small_session.evaluate("(box (make-f64vector 1000000 0.0))"), Handle)


def test_unsupported_values_are_named_and_the_session_goes_on(session):
    cyclic_list = []
    cyclic_list.append(cyclic_list)
    for value, message in [
            ({1}, "type set"), (numpy.array([1j]), "complex128"), (cyclic_list, "contains itself"),
            (pandas.DataFrame({"term": pandas.to_timedelta([1])}), "column 'term'"),
            (pandas.DataFrame({"open": pandas.array([True, None])}), "null among booleans"),
            (pandas.DataFrame({"open": [False, numpy.nan]}), "null among booleans"),
            (pandas.DataFrame([[1, 2]], columns=["a", "a"]), "two columns named 'a'"),
            ({None: 1, False: 2}, "two keys"), (numpy.broadcast_to(0.0, 1 << 32), "exceed")]:
        with pytest.raises((TypeError, ValueError, Error), match=message):
            session.call("values", value)
    with pytest.raises(ValueError, match="two keys"):
        session.evaluate("(alist->hash-table '((1 . a) (1.0 . b)))")
    assert session.call("+", 1, 2) == 3


def test_name_is_never_read_as_source(session):
    with pytest.raises(Error, match="unbound variable"):
        session.call("(exit)")
    session.define("x 1) (exit", 5)
    assert session.evaluate("|x 1) (exit|") == 5


def test_error_has_message_backtrace_and_node(alate, cluster, tmp_path):
    path = tmp_path / "model.scm"
    path.write_text('(define (price spot)\n  (+ 1 (error "no quote for" spot)))\n')
    with connect(cluster.address, secret_file=alate.secret_path, executable=EXECUTABLE) as session:
        session.load(path)
        with pytest.raises(Error) as raised:
            session.evaluate("(await (async 'n1 (lambda () (price 7))))")
        assert (raised.value.message, raised.value.node) == ("no quote for 7", "n1")
        assert "model.scm:2 in price" in raised.value.backtrace
        for source in "(raise 5)", "(car", "(if)":
            with pytest.raises(Error) as raised:
                session.evaluate(source)
            assert raised.value.node == session.call("current-node").name


def test_redefinition_reaches_calls_and_tasks():
    with start(nodes=2, threads=2, executable=EXECUTABLE) as session:
        session.define("scale", 2)
        session.evaluate("(define (run) (parallel-map (lambda (x) (* scale x)) '(1 2)))")
        assert session.call("run") == [2, 4]
        session.define("scale", 3)
        assert session.call("run") == [3, 6]
        session.evaluate("(define (run) 'new)")
        assert session.call("run") == Symbol("new")


def test_repeated_call_sees_each_change_of_the_name(session):
    session.evaluate("(define (get-rate) 1) (define (run-form form) (eval form))")
    session.evaluate("(define (replace-rate!) (set! get-rate (lambda () 2)))")
    assert [session.call("get-rate") for _ in range(2)] == [1, 1]
    session.call("replace-rate!")
    assert session.call("get-rate") == 2
    for name in "get-rate", "undefined-rate", "exact-integer-sqrt":
        with contextlib.suppress(Error):
            session.call(name)
        session.call("run-form", [Symbol("define"), [Symbol(name)], 3])
        assert session.call(name) == 3


def test_output_reaches_python_streams_before_the_result(session, capsys):
    session.evaluate('(display (make-string 100000 #\\λ)) (display "e" (current-error-port))')
    assert capsys.readouterr() == ("λ" * 100000, "e")


def test_interrupt_kills_the_evaluation_and_keeps_definitions(session, tmp_path):
    started_path = tmp_path / "started"
    session.define("started-path", str(started_path))
    main_thread = threading.get_ident()

    def interrupt_when_started():
        wait_until(started_path.exists)
        signal.pthread_kill(main_thread, signal.SIGINT)

    threading.Thread(target=interrupt_when_started).start()
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        session.evaluate("""(define child (spawn (lambda () (let loop () (loop)))))
                            (close-port (open-output-file started-path))
                            (let loop () (loop))""")
    signal.signal(signal.SIGINT, previous_handler)
    assert session.evaluate("(monitor child) (recv (('down _ _ _) 'ended))") == Symbol("ended")


def test_threads_get_their_own_results(session):
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda number: session.call("-", number), range(400))) == [
            -number for number in range(400)]


def test_failed_start_and_exit_raise(alate):
    with pytest.raises(Error, match=r"exited with status \d+: .*secret"):
        connect(f"127.0.0.1:{alate.allocate_ports()}", secret_file=alate.directory / "absent",
                executable=EXECUTABLE)
    with start(threads=1, executable=EXECUTABLE) as session:
        with pytest.raises(Error, match="exited with status 3"):
            session.evaluate("(exit 3)")
        with pytest.raises(Error, match="closed"):
            session.evaluate("1")


def list_child_pids(pid):
    return subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split()


def test_dropped_session_ends_its_client():
    earlier_pids = set(list_child_pids(os.getpid()))
    session = start(threads=1, executable=EXECUTABLE)
    [pid] = set(list_child_pids(os.getpid())) - earlier_pids
    del session
    gc.collect()
    assert not is_process_running(int(pid))


def test_client_ends_when_python_is_killed_during_an_evaluation():
    program = f"""import alate
alate.start(threads=1, executable={EXECUTABLE!r}).evaluate('(display "started\\n") (sleep 1000)')"""
    with subprocess.Popen([sys.executable, "-c", program], cwd=REPOSITORY_ROOT / "python",
                          stdout=subprocess.PIPE, text=True) as python:
        assert python.stdout.readline() == "started\n"
        [pid] = list_child_pids(python.pid)
        python.kill()
    wait_until(lambda: not is_process_running(int(pid)))
