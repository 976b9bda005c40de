"""SQL and Parquet. tests/dataframes compares them with pyarrow and Polars."""

import os
import random
import shutil
import subprocess

import pytest

from harness import EXECUTABLE, IS_SANITIZED, REPOSITORY_ROOT

PRELUDE = """
    (define (query-rows . arguments) (table->rows (apply sql arguments)))
    (define sample
      (make-table `((count 1 #f ,(- (expt 2 63))) (price 0.1 +inf.0 #f) (name "é\\x0;" #f "")
                    (flag #t #f #t) (amount 11/10 #f ,(expt 10 30)))))
    (define tables `((sample . ,sample)))
    (define (same-tables? left right) (equal? (table->alist left) (table->alist right)))"""


def start_repl(runner, *options):
    repl = runner.start_repl(*options)
    repl.evaluate(PRELUDE)
    return repl


@pytest.fixture
def repl(alate):
    return start_repl(alate, "--threads", 2)


def get_error_message(repl, expression):
    return repl.evaluate(
        f"(guard (raised (#t (display (error-object-message raised)))) {expression})")


def test_values_survive_a_query_and_a_file(alate, repl):
    path = alate.create_path("it's [a] *.parquet")
    assert repl.evaluate(f"""
        (write-parquet sample "{path}")
        (list (same-tables? sample (sql "SELECT * FROM Sample" tables))
              (same-tables? sample (read-parquet "{path}"))
              (same-tables? sample (call-with-port (open-binary-input-file "{path}") read-parquet))
              (table-column-names (read-parquet "{path}" '(flag count))))
        """) == "(#t #t #t (flag count))", repl.get_errors()


def test_results_have_the_documented_types(repl):
    for query, expected in [
            ("NULL, 1::TINYINT, 0.5::FLOAT, 1.25, 18446744073709551615::UBIGINT",
             "#f 1 0.5 5/4 18446744073709551615"),
            ("sum(count), count(*), sum(amount) - 1.1 FROM sample",
             f"{1 - 2**63} 3 {10**30}"),
            ("DATE '1969-12-31', TIMESTAMP '1969-12-31 23:59:59.25'",
             '"1969-12-31" "1969-12-31 23:59:59.25"'),
            ("'2027-01-08 00:00:00.000000001'::TIMESTAMP_NS, '2027-01-08 09:30+01'::TIMESTAMPTZ",
             '"2027-01-08 00:00:00.000000001" "2027-01-08T08:30:00+00:00"')]:
        assert repl.evaluate(f'(car (query-rows "SELECT {query}" tables))') == f"({expected})", (
            repl.get_errors())


def test_parameters_stay_data(repl):
    assert repl.evaluate("""
        (query-rows "SELECT ? a, ? b, ? c, ? d, ? e, DATE '2027-01-08' < ? f" '()
                    '("'; DROP TABLE x; --" -5/4 #f 0.1 name "2027-02-01"))
        """) == """(("'; DROP TABLE x; --" -5/4 #f 0.1 "name" #t))""", repl.get_errors()


def test_tables_without_rows_work(alate, repl):
    path = alate.create_path("empty.parquet")
    assert repl.evaluate(f"""
        (define empty (make-table '((name) (size))))
        (write-parquet empty "{path}")
        (list (table->alist (read-parquet "{path}"))
              (query-rows "SELECT count(*), sum(size * 1.5) FROM empty JOIN sample USING (name)"
                          `((empty . ,empty) ,@tables)))
        """) == "(((name . #()) (size . #())) ((0 #f)))", repl.get_errors()


def test_large_table_keeps_its_order_on_several_threads(alate, repl):
    path = alate.create_path("large.parquet")
    assert repl.evaluate(f"""
        (define large
          (make-table `((index . ,(iota 400000 1))
                        (text . ,(map (lambda (n) (and (odd? n) (number->string n)))
                                      (iota 400000))))))
        (write-parquet large "{path}")
        (map (lambda (table) (same-tables? large table))
             (list (read-parquet "{path}")
                   (sql "SELECT * FROM large WHERE index > 0" `((large . ,large)))
                   (sql "SELECT row_number() OVER () AS index, text FROM large"
                        `((large . ,large)))))""") == "(#t #t #t)", repl.get_errors()


def test_four_threads_keep_rare_values_and_name_the_first_bad_one(alate):
    repl, path = start_repl(alate, "--threads", 4), alate.create_path("large.parquet")
    assert repl.evaluate(f"""
        (define (make-column usual rare)
          (let ((column (make-vector 260000 usual)))
            (for-each (lambda (index) (vector-set! column index rare)) '(65535 65536 259999))
            column))
        (define large
          (make-table `((count . ,(make-column 7 (- (expt 2 63)))) (price . ,(make-column #f 1e300))
                        (amount . ,(make-column 1/4 #f))
                        (text . ,(make-column "a" (make-string 40000 #\\é))))))
        (write-parquet large "{path}")
        (same-tables? large (read-parquet "{path}"))""") == "#t", repl.get_errors()
    assert repl.evaluate(f"""
        (vector-set! (table-column large 'amount) 70000 (expt 10 37))
        (vector-set! (table-column large 'amount) 200000 (expt 10 38))
        (guard (raised (#t (error-object-irritants raised))) (write-parquet large "{path}"))
        """) == f"({10**37})", repl.get_errors()


def test_bad_input_raises_an_error_that_names_it(alate, repl):
    path, other = alate.create_path("sample.parquet"), alate.create_path("other.parquet")
    repl.evaluate(f'(write-parquet sample "{path}")')
    content = path.read_bytes()

    def select_column(values):
        return f"""(sql "FROM t" `((t . ,(make-table '((legs {values}))))))"""

    for expression, expected in [
            ('(sql "SELEC 1")', "syntax error"),
            ('(sql "FROM missing" tables)', "missing"),
            ('(sql "SELECT ?")', "takes 1 parameters, but got 0"),
            ('(sql "SELECT [1] AS legs")', "the column legs has an unsupported type"),
            ('(sql "SELECT NULL::BOOLEAN AS flag")', "CAST(flag AS INTEGER)"),
            ("""(sql "SELECT 'infinity'::DATE AS day")""", "the column day has a date outside"),
            ('(sql "SELECT 1 a, 2 a")', "duplicate column name"),
            ("""(sql "SELECT 1" '((t . 1)))""", "an alist of symbols and tables"),
            (select_column("1 (2)"), "the column legs has a value that is no number"),
            (select_column('1 "2"'), "the column legs has values of several types"),
            (select_column("1/3"), "the column legs needs a decimal"),
            (select_column("0.5 9007199254740993"), "the column legs has floats, and an integer"),
            (f"""(write-parquet (make-table '((a 1) (A 2))) "{path}")""", "two columns are named"),
            (f"""(write-parquet sample "{path}" '((name . date)))""", "date"),
            (f"""(read-parquet "{path}" '(missing))""", "missing"),
            (f'(read-parquet "{other}")', "other.parquet: No such file"),
            (f'(read-parquet "{alate.directory}")', "for a directory"),
            ('(read-parquet "README.md")', "README.md")]:
        assert expected in get_error_message(repl, expression), expression
    assert path.read_bytes() == content


def test_query_reaches_only_its_tables(alate, repl):
    path, output = alate.create_path("own.csv"), alate.create_path("output.csv")
    path.write_text("a\n1\n")
    repl.evaluate('(sql "FROM sample" tables)')
    for query, expected in [("FROM sample", "does not exist"),
                            (f"FROM read_csv('{path}')", "disabled"),
                            (f"COPY (SELECT 1) TO '{output}'", "sql: "),
                            ("CREATE TABLE kept AS SELECT 1", "one SELECT"),
                            ("SET threads = 9", "one SELECT"),
                            ("SELECT 1; SELECT 2", "multiple statements")]:
        assert expected in get_error_message(repl, f'(sql "{query}")'), query
    assert not output.exists()


def test_damaged_files_end_no_node(alate, repl):
    path = alate.create_path("damaged.parquet")
    repl.evaluate(f'(write-parquet sample "{path}")')
    content, generator = path.read_bytes(), random.Random(1)
    for _ in range(40):
        damaged = bytearray(content)
        damaged[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
        path.write_bytes(damaged)
        message = get_error_message(repl, f'(table? (read-parquet "{path}"))')
        assert message == "#t" or "damaged.parquet" in message
    path.write_bytes(content[:-9])
    assert "damaged.parquet" in get_error_message(repl, f'(read-parquet "{path}")')


def test_tasks_use_the_files_of_their_client(alate, cluster):
    directory = os.path.relpath(alate.directory, REPOSITORY_ROOT)
    repl = start_repl(cluster)
    assert repl.evaluate(f"""
        (define (write-part day)
          (write-parquet (sql (if (odd? day) "SELECT ? AS day, 0 size" "SELECT 0 size, ? AS day")
                              '() (list day))
                         (format "{directory}/part-~a.parquet" day)))
        (length (parallel-map write-part '(3 1 2)))""") == "3", repl.get_errors()
    read_parts = f"""(table->rows (read-parquet "{directory}/part-*.parquet"))"""
    assert repl.evaluate(f"(parallel-map (lambda (_) {read_parts}) '(0))") == (
        "(((1 0) (2 0) (3 0)))"), repl.get_errors()
    repl.evaluate(f'(write-parquet sample "{directory}/part-4.parquet")')
    assert "part-4.parquet has the columns" in get_error_message(repl, read_parts)


def test_query_beyond_the_memory_share_raises_a_limit_error(alate):
    # With AddressSanitizer, a helper takes 220 MB before its first query.
    repl = start_repl(alate.start_cluster(1, "--max-memory", "1600M" if IS_SANITIZED else "600M"))
    assert repl.evaluate("""
        (define (run-on-server query) (await (async 'n0 (lambda () (query-rows query)))))
        (list (guard (error ((limit-error? error) 'stopped))
                (run-on-server "FROM range(500000000) ORDER BY hash(range)"))
              (run-on-server "SELECT 1"))""") == "(stopped ((1)))", repl.get_errors()


def test_executable_alone_says_how_to_install_the_library(alate):
    copy = shutil.copy(EXECUTABLE, alate.create_path("alate"))
    result = subprocess.run([copy, "eval", '(sql "SELECT 1")'], capture_output=True, text=True)
    os.unlink(copy)
    assert result.returncode == 1 and "need alate-duckdb.so" in result.stderr
