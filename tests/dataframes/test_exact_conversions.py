"""Seeded checks that a conversion is exact or raises. `make test-dataframes` runs this."""

import datetime
import os
import random
import statistics
from decimal import Decimal
from fractions import Fraction

import numpy
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest

import alate

NANOSECONDS_PER_DAY = 86400 * 10**9
TIME = alate.Symbol("time")


@pytest.fixture(scope="module")
def session():
    with alate.start(threads=4, executable=os.environ["ALATE"]) as lone_session:
        lone_session.evaluate("""
            (define (read-column path name) (table-column (read-parquet path) name))
            (define (query-rows query left right . parameters)
              (table->rows (sql query `((a . ,left) (b . ,right)) parameters)))
            (define (convert-column values type)
              (let ((port (open-output-bytevector)))
                (write-parquet (make-table `((x . ,values))) port `((x . ,type)))
                (read-column (open-input-bytevector (get-output-bytevector port)) 'x)))""")
        yield lone_session


def format_instant(nanoseconds, is_utc):
    seconds, fraction = divmod(nanoseconds, 10**9)
    time = datetime.datetime(1970, 1, 1) + datetime.timedelta(seconds=seconds)
    if nanoseconds % NANOSECONDS_PER_DAY == 0 and not is_utc:
        return f"{time:%Y-%m-%d}"
    clock = f"{time:%H:%M:%S}" + (f".{fraction:09}".rstrip("0") if fraction else "")
    return f"{time:%Y-%m-%d}T{clock}+00:00" if is_utc else f"{time:%Y-%m-%d} {clock}"


@pytest.mark.parametrize("zone", [None, "UTC", "Asia/Tokyo"])
@pytest.mark.parametrize("unit, unit_size", [("ms", 10**6), ("us", 10**3), ("ns", 1)])
def test_instant_has_one_text_in_every_reader(session, tmp_path, unit, unit_size, zone):
    generator = random.Random(unit_size)
    steps = [max(step, unit_size) for step in (1, 10**3, 10**7, 10**9, 60 * 10**9,
                                               NANOSECONDS_PER_DAY)]
    instants = [generator.randrange(-10**18, 2 * 10**18) // step * step for step in steps * 8]
    expected = [format_instant(instant, zone is not None) for instant in instants] + [False]
    array = pyarrow.array([instant // unit_size for instant in instants] + [None],
                          pyarrow.timestamp(unit, zone))
    table = pyarrow.table({"time": array})
    frame = table.to_pandas()
    for source in [table, polars.from_arrow(table), frame, frame.astype("category"),
                   table.to_pandas(types_mapper=pandas.ArrowDtype),
                   pyarrow.table({"time": array.dictionary_encode(null_encoding="encode")})]:
        assert session.call("table-column", source, TIME) == expected, type(source)
    assert session.call("values", list(frame.time)) == expected
    nested = pyarrow.table({"time": pyarrow.ListArray.from_arrays([0, 0, len(array)], array)})
    for source in nested, polars.from_arrow(nested), nested.to_pandas(
            types_mapper=pandas.ArrowDtype):
        assert session.call("table-column", source, TIME) == [[], expected], type(source)
    frame.to_parquet(tmp_path / "times.parquet")
    assert session.call("read-column", str(tmp_path / "times.parquet"), TIME) == expected
    frame.to_csv(tmp_path / "times.csv")
    assert session.evaluate(f"""
        (table-column (read-csv "{tmp_path}/times.csv" '((time . date))) 'time)""") == expected
    assert session.call("convert-column", expected, alate.Symbol("timestamp")) == [
        format_instant(instant, False) for instant in instants] + [False]


def generate_nested_values(generator, depth):
    """Returns an Arrow type and a function that generates a value of it."""
    if depth == 0:
        return generator.choice([
            (pyarrow.int64(), lambda: 2**53 + generator.randrange(99)),
            (pyarrow.uint64(), lambda: 2**64 - 1 - generator.randrange(99)),
            (pyarrow.float64(), generator.random),
            (pyarrow.string(), lambda: str(generator.random())),
            (pyarrow.decimal128(30, 2), lambda: Decimal(generator.getrandbits(80)) / 100)])
    element_type, generate_value = generate_nested_values(generator, depth - 1)

    def generate_elements(count):
        return [generate_value() if generator.random() < 0.7 else None for _ in range(count)]

    return generator.choice([
        (pyarrow.list_(element_type), lambda: generate_elements(generator.randrange(3))),
        (pyarrow.list_(element_type, 2), lambda: generate_elements(2)),
        (pyarrow.struct({"a": element_type, "b": element_type}),
         lambda: dict(zip("ab", generate_elements(2))))])


def convert_to_expected(value):
    if isinstance(value, list):
        return list(map(convert_to_expected, value))
    if isinstance(value, dict):
        return {key: convert_to_expected(element) for key, element in value.items()}
    return False if value is None else Fraction(value) if isinstance(value, Decimal) else value


@pytest.mark.parametrize("seed", range(40))
def test_nested_columns_keep_their_values(session, seed):
    generator = random.Random(seed)
    arrow_type, generate_value = generate_nested_values(generator, seed % 4)
    values = [generate_value() if generator.random() < 0.8 else None for _ in range(12)]
    chunks = [pyarrow.array(values[:5], arrow_type), pyarrow.array(values, arrow_type)[5:]]
    table = pyarrow.table({"x": pyarrow.chunked_array(chunks)})
    # Polars refuses a slice of fixed-size lists.
    for source in (table, polars.from_arrow(table.combine_chunks()),
                   table.to_pandas(types_mapper=pandas.ArrowDtype)):
        assert session.call("table-column", source, alate.Symbol("x")) == convert_to_expected(
            values), (type(source), arrow_type)
        assert session.call("table-row-count", source[:0]) == 0


def test_encoded_arrow_columns_keep_their_values(session):
    for array, expected in [
            (pyarrow.DictionaryArray.from_arrays([0, 1], pyarrow.array([2**53 + 1, None])),
             [2**53 + 1, False]),
            (pyarrow.RunEndEncodedArray.from_arrays([2, 3], [7, None]), [7, 7, False]),
            (pyarrow.array(["a", None], pyarrow.string_view()), ["a", False]),
            (pyarrow.array(["{}", None], pyarrow.json_()), ["{}", False]),
            (pyarrow.array([[("a", 1)], None], pyarrow.map_(pyarrow.string(), pyarrow.int64())),
             [[["a", 1]], False])]:
        assert session.call("values", array) == expected, array.type
    assert session.call("values", polars.Series([2**100 + 1], dtype=polars.Int128)) == [2**100 + 1]


def test_periods_are_refused(session, tmp_path):
    frame = pandas.DataFrame({"month": pandas.period_range("2026-11", periods=2, freq="M")})
    for source in frame, pyarrow.table(frame):
        with pytest.raises(TypeError, match="column 'month'"):
            session.define("table", source)
    frame.to_parquet(tmp_path / "months.parquet")
    with pytest.raises(alate.Error, match="column month has the unsupported type"):
        session.call("read-parquet", str(tmp_path / "months.parquet"))


@pytest.mark.parametrize("seed", range(12))
def test_queries_keep_exact_numbers(session, seed):
    generator = random.Random(seed)

    def generate_numbers(count):
        divisor = 10**generator.randrange(1, 7)
        return [Fraction(generator.randrange(-10**8, 10**8), divisor) for _ in range(count)]

    left, right, [parameter] = generate_numbers(6), generate_numbers(6), generate_numbers(1)
    products = [first * second for first, second in zip(left, right)]
    tables = [pandas.DataFrame({"id": range(6), "x": numbers}) for numbers in (left, right)]
    joined = "FROM a JOIN b USING (id)"
    for query, expected in [
            ("SELECT x FROM a UNION ALL SELECT x FROM b", left + right),
            ("SELECT sum(x) FROM a UNION ALL SELECT sum(x) FROM b", [sum(left), sum(right)]),
            (f"SELECT sum(x) FROM a UNION ALL SELECT a.x * b.x {joined}", [sum(left), *products]),
            (f"SELECT greatest(a.x, b.x) {joined}", map(max, left, right)),
            ("SELECT if(id < 3, x, 0.00000001) FROM a", left[:3] + [Fraction(1, 10**8)] * 3),
            ("SELECT if(id < 3, x, ?) FROM a", left[:3] + [parameter] * 3),
            ("SELECT x FROM a WHERE x IN (SELECT x + 0.00000001 FROM a)", []),
            ("SELECT id FROM (SELECT x AS id FROM a) "
             "WHERE id IN (SELECT x + 0.00000001 FROM a)", []),
            ("SELECT x FROM a WHERE x < ALL (SELECT min(x) + 0.00000001 FROM a)", [min(left)]),
            ("SELECT median(x) FROM a", [statistics.median(left)]),
            ("SELECT quantile_cont(x, 0.25) FROM b",
             statistics.quantiles(right, method="inclusive")[:1])]:
        rows = session.call("query-rows", query, *tables, *[parameter] * query.count("?"))
        assert sorted(value for [value] in rows) == sorted(expected), query


def test_cast_that_no_scale_makes_exact_raises(session):
    with pytest.raises(alate.Error, match="would be rounded"):
        session.evaluate('(sql "SELECT sum(0.5) UNION ALL SELECT sum(0.125)")')
    with pytest.raises(alate.Error, match="would replace a decimal of scale 3 with null"):
        session.evaluate('(sql "SELECT TRY_CAST(0.125 AS DECIMAL(38, 2))")')
    assert session.evaluate("""
        (table->rows (sql "SELECT 0.125::DECIMAL(9, 2), TRY_CAST(0.120 AS DECIMAL(38, 2))"))
        """) == [[Fraction(13, 100), Fraction(12, 100)]]


def test_first_and_last_follow_the_order_of_rows(session):
    generator = numpy.random.default_rng(1)
    frame = pandas.DataFrame({"id": range(600_000), "key": generator.integers(50, size=600_000)})
    expected = frame.groupby("key").id.agg(["first", "last"]).reset_index().to_numpy().tolist()
    query = "SELECT key, first(id), last(id) FROM a GROUP BY key ORDER BY key"
    assert session.call("query-rows", query, frame, frame[:1]) == expected
    selection = "SELECT key, last(id), first(id)"
    for query in [f"{selection} FROM (FROM a ORDER BY -id) GROUP BY 1 ORDER BY 1",
                  f"WITH c AS (FROM a ORDER BY -id) {selection} FROM c GROUP BY 1"]:
        assert sorted(session.call("query-rows", query, frame, frame[:1])) == expected, query


def test_name_that_could_mean_two_tables_raises(session):
    session.evaluate("(define prices (make-table '((x 1))))")
    with pytest.raises(alate.Error, match="also refers to the table prices"):
        session.evaluate('(sql "FROM temp.prices" `((prices . ,prices) (temp.Prices . ,prices)))')


@pytest.mark.parametrize("value, type_name", [
    ("13/01/27", "date"), ("27-01-13", "date"), ("2027-01-13 09:30:00", "date"),
    ("2027-07-08 09:30:00 BST", "timestamp"), ("2027-07-08 09:30:00.0000000001", "timestamp"),
    (1.5, "integer"), ("1.5", "integer"), (Fraction(3, 2), "integer"), (2, "boolean"),
    (True, "float")])
def test_declared_type_refuses_inexact_conversion(session, value, type_name):
    with pytest.raises(alate.Error, match="the column x has"):
        session.call("convert-column", [value], alate.Symbol(type_name))


@pytest.mark.parametrize("index", [range(5, 300_005), range(10, -20, -3), range(0), range(7, 8)])
def test_range_index_becomes_a_column(session, tmp_path, index):
    frame = pandas.DataFrame({"x": index}, index=pandas.RangeIndex(index, name="it's"))
    frame.to_parquet(tmp_path / "frame.parquet", row_group_size=70_000)
    assert session.call("read-column", str(tmp_path / "frame.parquet"),
                        alate.Symbol("it's")) == list(index)


def test_partitions_become_columns(session, tmp_path):
    frame = pandas.DataFrame({"desk": ["a+b c/é", "fx", None], "day": "2027-01-08",
                              "id": [1, 2, 3]})
    frame.to_parquet(tmp_path / "trades", partition_cols=["desk", "day"])
    frame[:1].assign(id=4).to_parquet(tmp_path / "trades" / "other.parquet")
    assert session.evaluate(f"""
        (table->rows (table-sort (read-parquet "{tmp_path}/**/*.parquet" '(id desk day)) 'id <))
        """) == [[1, "a+b c/é", "2027-01-08"], [2, "fx", "2027-01-08"], [3, False, "2027-01-08"],
                 [4, "a+b c/é", "2027-01-08"]]
    (tmp_path / "trades" / "cycle").symlink_to(tmp_path)
    for pattern, message in [("**/*.parquet", "symbolic link"), ("**.parquet", "in place of")]:
        with pytest.raises(alate.Error, match=message):
            session.call("read-parquet", f"{tmp_path}/{pattern}")


@pytest.mark.parametrize("columns, is_valid", [
    ([[7203], [None], ["ACME"]], False), ([[1], [Decimal(1), Decimal("0.1")], [0.1]], False),
    ([[True], [1]], False), ([[1], [None], [2.5]], True), ([[1], [Decimal("0.1")]], True)])
def test_glob_refuses_columns_of_different_types(session, tmp_path, columns, is_valid):
    for index, values in enumerate(columns):
        pyarrow.parquet.write_table(pyarrow.table({"x": values}), tmp_path / f"{index}.parquet")
    if is_valid:
        assert len(session.call("read-parquet", f"{tmp_path}/*.parquet")) == len(columns)
    else:
        with pytest.raises(alate.Error, match="the column x has different types"):
            session.call("read-parquet", f"{tmp_path}/*.parquet")


def test_int96_timestamps_keep_nanoseconds_and_distant_years(session, tmp_path):
    path = tmp_path / "spark.parquet"
    instants = [-1_000_000_001, 1799400600123456000, 1799400600123456789]
    last_time = datetime.datetime(9999, 12, 31, 23, 59, 59, 999999)
    table = pyarrow.table({"time": pyarrow.array([*instants, None], pyarrow.timestamp("ns")),
                           "end": [last_time] * 4})
    pyarrow.parquet.write_table(table, path, use_deprecated_int96_timestamps=True)
    for name, expected in [("time", [format_instant(time, False) for time in instants] + [False]),
                           ("end", [str(last_time)] * 4)]:
        assert session.evaluate(
            f"""(table-column (read-parquet "{path}" '({name})) '{name})""") == expected
    with pytest.raises(alate.Error, match="out of range|outside the years"):
        session.call("read-parquet", str(path))


@pytest.mark.parametrize("element_type", "u1 i1 u2 i2 u4 i4 u8 i8 f4".split())
def test_statistics_accept_every_numeric_vector(session, element_type):
    rows = numpy.random.default_rng(1).integers(100, size=(3, 40)).astype(element_type)
    matrix = numpy.array([[4, 2], [2, 10]], element_type)
    for name, *arguments in [
            ("mean", rows[0]), ("quantile", rows[0], 0.3), ("column-sum", rows[0]),
            ("dot-product", rows[0], rows[1]), ("covariance-matrix", rows), ("cholesky", matrix),
            ("matrix-multiply", matrix, matrix), ("matrix-multiply", matrix, matrix[0]),
            ("matrix-transpose", rows)]:
        lists = [numpy.asarray(argument).tolist() for argument in arguments]
        assert repr(session.call(name, *arguments)) == repr(session.call(name, *lists)), name
