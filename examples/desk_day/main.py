"""Runs model.scm for a book in pandas. It needs g++, and the package of docs/python.md."""

import subprocess
import tempfile
from pathlib import Path

import pandas

import alate

EXAMPLE_DIRECTORY = Path(__file__).parent
BOOK = pandas.DataFrame({"ticker": ["ACME", "ACME", "BOLT"], "strike": [95.0, 110.0, 100.0],
                         "quantity": [1000, -400, -250]})

with tempfile.TemporaryDirectory() as directory, alate.start(nodes=3) as session:
    library = f"{directory}/libpricer.so"
    subprocess.run(["g++", "-O2", "-shared", "-fPIC", "-o", library,
                    EXAMPLE_DIRECTORY / "pricer.cpp"], check=True)
    tickers = sorted(set(BOOK["ticker"]))
    session.load(EXAMPLE_DIRECTORY / "model.scm")
    session.call("write-sample-history", directory, tickers)
    session.call("publish-scenarios!", f"{directory}/*.parquet", tickers)
    print(session.call("report-risk", library, BOOK).round(2).to_string(index=False))
