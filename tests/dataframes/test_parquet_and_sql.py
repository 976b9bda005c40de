"""Parquet files and queries against pyarrow and Polars. `make test-dataframes` runs this."""

import base64
import datetime
import os
from decimal import Decimal
from fractions import Fraction

import numpy
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest
from polars.testing import assert_frame_equal

import alate

TIME = datetime.datetime(2027, 1, 8, 9, 30, 0, 250000)
ARRAYS_AND_EXPECTED = {
    "int8": (pyarrow.array([-128, None], pyarrow.int8()), -128),
    "int64": (pyarrow.array([2**63 - 1, None]), 2**63 - 1),
    "uint64": (pyarrow.array([2**64 - 1, None], pyarrow.uint64()), 2**64 - 1),
    "float32": (pyarrow.array([0.5, None], pyarrow.float32()), 0.5),
    "float64": (pyarrow.array([0.1, None]), 0.1),
    "text": (pyarrow.array(["Zürich " * 5, None]), "Zürich " * 5),
    "category": (pyarrow.array(["a", None]).dictionary_encode(), "a"),
    "flag": (pyarrow.array([True, False]), True),
    "null": (pyarrow.nulls(2), False),
    "cents": (pyarrow.array([Decimal("-1.10"), None], pyarrow.decimal128(4, 2)), Fraction(-11, 10)),
    "wide": (pyarrow.array([Decimal("1e-20"), None], pyarrow.decimal128(38, 20)),
             Fraction(1, 10**20)),
    "day": (pyarrow.array([TIME.date(), None]), "2027-01-08"),
    **{unit: (pyarrow.array([TIME, None], pyarrow.timestamp(unit)), "2027-01-08 09:30:00.25")
       for unit in ("ms", "us", "ns")},
    **{f"duration_{unit}": (pyarrow.array([-1500, None], pyarrow.duration(unit)),
                            Fraction(-1500, 1000**exponent))
       for exponent, unit in enumerate(("s", "ms", "us", "ns"))},
    "longest_duration": (pyarrow.array([2**63 - 1, None], pyarrow.duration("ns")),
                         Fraction(2**63 - 1, 10**9)),
    "zoned": (pyarrow.array([TIME, None], pyarrow.timestamp("us", "Asia/Tokyo")),
              "2027-01-08T09:30:00.25+00:00"),
    "zoned_ns": (pyarrow.array([1_000_000_001, None], pyarrow.timestamp("ns", "UTC")),
                 "1970-01-01T00:00:01.000000001+00:00"),
}


@pytest.fixture(scope="module")
def session():
    with alate.start(threads=4, executable=os.environ["ALATE"]) as lone_session:
        lone_session.evaluate("""
            (define (read-rows path) (table->rows (read-parquet path)))
            (define (query-pair query left right) (sql query `((a . ,left) (b . ,right))))""")
        yield lone_session


def write_with_pyarrow(table, path, compression):
    pyarrow.parquet.write_table(table, path, compression=compression)


def write_with_polars(table, path, compression):
    compression = compression.replace("none", "uncompressed")
    polars.from_arrow(table).write_parquet(path, compression=compression)


@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "brotli", "lz4", "zstd"])
@pytest.mark.parametrize("write_file", [write_with_pyarrow, write_with_polars])
def test_files_keep_their_values(session, tmp_path, write_file, compression):
    path = tmp_path / "input.parquet"
    write_file(pyarrow.table({name: array for name, (array, _) in ARRAYS_AND_EXPECTED.items()}),
               path, compression)
    assert session.call("read-rows", str(path)) == [
        [expected for _, expected in ARRAYS_AND_EXPECTED.values()],
        [False] * len(ARRAYS_AND_EXPECTED)]


@pytest.mark.parametrize("read_rows", [lambda path: pyarrow.parquet.read_table(path).to_pylist(),
                                       lambda path: polars.read_parquet(path).to_dicts()])
def test_others_read_the_files(session, tmp_path, read_rows):
    path = tmp_path / "output.parquet"
    session.evaluate(f"""
        (write-parquet (make-table '((count 1 #f) (price 0.1 #f) (name "é" #f) (flag #t #f)
                                     (amount -11/10 #f) (day "2027-01-08" #f)
                                     (time "2027-01-08 09:30:00.25" #f) (missing #f #f)
                                     (zoned "2027-01-08T11:30:00.25+02:00" #f)))
                       "{path}"
                       '((day . date) (time . timestamp) (missing . float) (zoned . timestamp)))""")
    first = {"count": 1, "price": 0.1, "name": "é", "flag": True, "amount": Decimal("-1.1"),
             "day": TIME.date(), "time": TIME, "missing": None, "zoned": TIME}
    assert read_rows(path) == [first, {**dict.fromkeys(first), "flag": False}]


@pytest.mark.parametrize("array", [pyarrow.array([[1]]), pyarrow.array([b"x"]),
                                   pyarrow.array([None, True]), pyarrow.array([TIME.time()]),
                                   pyarrow.array([Decimal("0.1")], pyarrow.decimal256(40, 2))])
def test_unsupported_column_is_named_and_can_be_omitted(session, tmp_path, array):
    path = tmp_path / "input.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"legs": array, "id": range(len(array))}), path)
    with pytest.raises(alate.Error, match=r"column legs .*cast"):
        session.call("read-rows", str(path))
    assert list(session.call("read-parquet", str(path), [alate.Symbol("id")])) == ["id"]


@pytest.mark.parametrize("byte_count", [0, 6, 40])
def test_truncated_arrow_schema_raises(session, tmp_path, byte_count):
    path = tmp_path / "input.parquet"
    table = pyarrow.table({"age": pyarrow.array([1], pyarrow.duration("ms"))})
    schema = table.schema.serialize().to_pybytes()[:byte_count]
    with pyarrow.parquet.ParquetWriter(path, table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(schema)})
    with pytest.raises(alate.Error, match="ARROW:schema is malformed"):
        session.call("read-rows", str(path))


def test_columns_keep_their_exact_names(session, tmp_path):
    path = tmp_path / "input.parquet"
    columns = {"legs": [{"t": [0], "u": 0}], "t": [1], "T": [2], "": [3]}
    pyarrow.parquet.write_table(pyarrow.table(columns), path)
    table = session.call("read-parquet", str(path), list(map(alate.Symbol, ["", "T", "t"])))
    assert list(table.iloc[0].items()) == [("", 3), ("T", 2), ("t", 1)]


def generate_random_columns(generator, row_count):
    """Returns an Arrow array and its expected values for each type, with a random range."""
    def generate_integers(max_bit_count):
        limit = 2**int(generator.integers(max_bit_count + 1))
        return generator.integers(-limit, limit, row_count).tolist()

    def create_column(values, arrow_type, convert=lambda value: value):
        is_null = generator.random(row_count) < generator.choice([0, 1e-5, 0.5, 1])
        expected = [False if is_missing else convert(value)
                    for value, is_missing in zip(values, is_null)]
        return pyarrow.array(values, arrow_type, mask=is_null), expected

    times = [TIME + datetime.timedelta(microseconds=count) for count in generate_integers(50)]
    return [
        create_column(generate_integers(63), pyarrow.int64()),
        create_column([count * 1.5**(count % 400) for count in generate_integers(20)],
                      pyarrow.float64()),
        create_column([f"{count}é"[count % 3:] * (count % 4) for count in generate_integers(30)],
                      pyarrow.string()),
        create_column([Decimal(count) / 100 for count in generate_integers(60)],
                      pyarrow.decimal128(20, 2), Fraction),
        create_column([time.date() for time in times], pyarrow.date32(), str),
        create_column(times, pyarrow.timestamp("us"),
                      lambda time: str(time).rstrip("0") if time.microsecond else str(time))]


@pytest.mark.parametrize("row_count, repeat_count", [
    (1, 5), (2049, 5), (5000, 60), (65536, 1), (65537, 2), (250_000, 1)])
def test_random_tables_keep_their_values(session, tmp_path, row_count, repeat_count):
    generator = numpy.random.default_rng(row_count)
    arrays, expected = zip(*(column for _ in range(repeat_count)
                             for column in generate_random_columns(generator, row_count)))
    path = tmp_path / "input.parquet"
    pyarrow.parquet.write_table(
        pyarrow.table(arrays, names=[f"c{index}" for index in range(len(arrays))]), path,
        row_group_size=int(generator.integers(1000, 100_000)))
    session.evaluate(f"""
        (define table (read-parquet "{path}"))
        (write-parquet table "{path}")""")
    for expression in ["table", f'(read-parquet "{path}")', '(sql "FROM t" `((t . ,table)))']:
        actual = session.evaluate(f"(map cdr (table->alist {expression}))")
        assert [index for index, values in enumerate(expected)
                if list(map(str, actual[index])) != list(map(str, values))] == [], expression


def test_as_of_join_and_window_match_polars(session):
    generator = numpy.random.default_rng(1)
    trades, quotes = (polars.DataFrame({
        "time": numpy.sort(generator.choice(10**7, count, replace=False)),
        "ticker": generator.choice(["A", "B", "C"], count),
        name: generator.normal(size=count)}) for name, count in (("size", 5000), ("bid", 300_000)))
    actual: pandas.DataFrame = session.call("query-pair", """
        SELECT a.*, bid,
               sum(size) OVER (PARTITION BY a.ticker ORDER BY a.time ROWS 4 PRECEDING) total
        FROM a ASOF LEFT JOIN b ON a.ticker = b.ticker AND a.time >= b.time ORDER BY a.time""",
                                            trades, quotes)
    joined = trades.join_asof(quotes, on="time", by="ticker", check_sortedness=False)
    expected = joined.with_columns(
        total=polars.col("size").rolling_sum(5, min_samples=1).over("ticker"))
    assert_frame_equal(polars.from_pandas(actual), expected)
