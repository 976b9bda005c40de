"""The historical value at risk of main.scm, for a book in pandas. See docs/python.md."""

import io
from pathlib import Path

import pandas

import alate

with alate.start(nodes=2) as session:
    for name in "pricing.scm", "market.scm", "simulation.scm", "sample_data.scm":
        session.load(Path(__file__).parent / name)
    prices = pandas.read_csv(io.StringIO(session.call("generate-prices-csv")))
    portfolio = pandas.read_csv(io.StringIO(session.call("generate-portfolio-csv")))

    books = session.call("publish-books!", prices, portfolio)  # A list of handles.
    pnl = session.call("simulate-historical-pnl", books)  # A NumPy array.
    print(f"99% value at risk {session.call('compute-value-at-risk', pnl, 0.99):.2f}")
    print(f"The worst day lost {-pnl.min():.2f}")
