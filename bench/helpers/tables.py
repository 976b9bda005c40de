"""Times Parquet and SQL against Polars. Usage, after `make test-dataframes`:

PYTHONPATH=python taskset -c 0-3 build/conda/bin/python bench/helpers/tables.py build/alate \\
  [ROW_COUNT [TICKER_COUNT]]
"""

import importlib
import os
import sys
import tempfile
import timeit
from collections.abc import Callable

import numpy

import alate

polars = importlib.import_module("polars")  # The linter's environment lacks it.
ROW_COUNT = int(sys.argv[2]) if sys.argv[2:] else 5_000_000
TICKER_COUNT = int(sys.argv[3]) if sys.argv[3:] else 500


def measure_seconds(function: Callable[[], object]) -> float:
    return sorted(timeit.repeat(function, number=1, repeat=3))[1]


with (tempfile.TemporaryDirectory() as directory,
      alate.start(threads=len(os.sched_getaffinity(0)), executable=sys.argv[1]) as session):
    generator = numpy.random.default_rng(1)
    frame = polars.DataFrame({
        "time": numpy.arange(ROW_COUNT), "size": generator.integers(1, 1000, ROW_COUNT),
        "ticker": generator.choice([f"T{index}" for index in range(TICKER_COUNT)], ROW_COUNT),
        "price": generator.lognormal(4, 1, ROW_COUNT)})
    path = f"{directory}/input.parquet"
    frame.write_parquet(path)
    session.evaluate(f'(define t (read-parquet "{path}"))')
    session.evaluate("(define (query text) (sql text `((t . ,t))))")
    operations: list[tuple[str, str, Callable[[], object]]] = [
        ("read", f'(read-parquet "{path}")', lambda: polars.read_parquet(path)),
        ("write", f'(write-parquet t "{path}2")', lambda: frame.write_parquet(path + "2")),
        ("csv", f'(write-csv t "{path}3")', lambda: frame.write_csv(path + "3")),
        ("filter", '(query "FROM t WHERE price > 100")',
         lambda: frame.filter(polars.col("price") > 100)),
        ("group", '(query "SELECT ticker, avg(price) FROM t GROUP BY ticker")',
         lambda: frame.group_by("ticker").agg(polars.col("price").mean())),
        ("sort", '(query "FROM t ORDER BY ticker, price")', lambda: frame.sort("ticker", "price")),
        ("window", '(query "SELECT time, price - lag(price) '
                   'OVER (PARTITION BY ticker ORDER BY time) FROM t")',
         lambda: frame.select("time", polars.col("price").diff().over("ticker", order_by="time")))]
    for name, expression, run_peer in operations:
        seconds = measure_seconds(lambda: session.evaluate(f"(table? {expression})"))
        print(f"{name:7} {seconds:.4f} s; Polars {measure_seconds(run_peer):.4f} s", flush=True)
