"""Polars and Arrow tables as arguments of the Python package. `make test-dataframes` runs this."""

import datetime
import math
import os
from decimal import Decimal
from fractions import Fraction

import polars
import pyarrow
import pytest

import alate

ZONE = datetime.timezone(datetime.timedelta(hours=1))
VALUES_AND_EXPECTED = {
    "integer": ([2**60 + 1, None, 3], [2**60 + 1, False, 3]),
    "float": ([math.nan, None, 0.5], [math.nan, False, 0.5]),
    "text": (["a", None, ""], ["a", False, ""]),
    "boolean": ([True, False, False], [True, False, False]),
    "null": ([None] * 3, [False] * 3),
    "decimal": ([Decimal("1.10"), None, Decimal(2)], [Fraction(11, 10), False, 2]),
    "date": ([datetime.date(2027, 1, 8), None, None], ["2027-01-08", False, False]),
    "time": ([datetime.datetime(2027, 1, 8, 9, 30), None, None],
             ["2027-01-08 09:30:00", False, False]),
    "zoned": ([datetime.datetime(2027, 1, 8, 9, 30, tzinfo=ZONE), None, None],
              ["2027-01-08T08:30:00+00:00", False, False]),
    "legs": ([[1, 2], None, []], [[1, 2], False, []]),
}


@pytest.fixture(scope="module")
def session():
    with alate.start(threads=1, executable=os.environ["ALATE"]) as lone_session:
        yield lone_session


@pytest.mark.parametrize("make_table", [polars.DataFrame, pyarrow.table, pyarrow.record_batch])
def test_columns_keep_their_values(session, make_table):
    table = make_table({name: values for name, (values, _) in VALUES_AND_EXPECTED.items()})
    session.define("table", table)
    for name, (_, expected) in VALUES_AND_EXPECTED.items():
        assert repr(session.evaluate(f"(table-column table '{name})")) == repr(expected)
    assert session.call("table-row-count", table.slice(0, 0)) == 0


def test_categories_and_chunks(session):
    chunk = pyarrow.table({"desk": pyarrow.array(["fx", None, "rates"]).dictionary_encode()})
    table = pyarrow.concat_tables([chunk, chunk])
    for frame in table, polars.from_arrow(table):
        assert session.call("table->rows", frame) == [["fx"], [False], ["rates"]] * 2


def test_a_null_among_booleans_is_refused(session):
    for make_table in polars.DataFrame, pyarrow.table:
        with pytest.raises(TypeError, match="column 'is_open': a null among booleans"):
            session.define("table", make_table({"is_open": [True, None, False]}))


def test_durations_are_refused(session):
    for make_table in polars.DataFrame, pyarrow.table:
        with pytest.raises(TypeError, match="column 'term'"):
            session.define("table", make_table({"term": [datetime.timedelta(1)]}))
