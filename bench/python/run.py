"""Times calls and transfers through the Python package: PYTHONPATH=python run.py [EXECUTABLE]."""

import statistics
import sys
import time
from collections.abc import Callable

import numpy
import pandas

import alate


def measure_seconds(action: Callable[[], object], run_count: int) -> float:
    """Returns the median."""
    durations = []
    for _ in range(run_count):
        start_time = time.perf_counter()
        action()
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def measure_transfer(session: alate.Session, title: str, value: object, size: int) -> None:
    send_seconds = measure_seconds(lambda: session.define("value", value), 7)
    receive_seconds = measure_seconds(lambda: session.evaluate("value"), 7)
    print(f"{title}: to Scheme {send_seconds * 1e3:.2f} ms ({size / send_seconds / 1e9:.2f} GB/s), "
          f"back {receive_seconds * 1e3:.2f} ms ({size / receive_seconds / 1e9:.2f} GB/s)")


def main() -> None:
    with alate.start(executable=sys.argv[1] if sys.argv[1:] else "build/alate") as session:
        session.evaluate("(define (add x y) (+ x y))")
        print(f"call: {measure_seconds(lambda: session.call('add', 1.0, 2.0), 20000) * 1e6:.1f} µs")
        seconds = measure_seconds(lambda: session.evaluate("(add 1 2)"), 20000)
        print(f"evaluate: {seconds * 1e6:.1f} µs")
        generator = numpy.random.default_rng(1)
        for shape in (100_000,), (10_000_000,), (2000, 5000), (1_000_000, 4):
            array = generator.random(shape)
            measure_transfer(session, f"array {shape}", array, array.nbytes)
        for count in 2000, 1_000_000:
            frame = pandas.DataFrame({"symbol": generator.choice(["AAPL", "MSFT"], count),
                                      "quantity": numpy.arange(count),
                                      "strike": generator.random(count)})
            measure_transfer(session, f"table of {count} rows", frame, 20 * count)


if __name__ == "__main__":
    main()
