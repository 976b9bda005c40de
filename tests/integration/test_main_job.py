"""The risk simulation from a live REPL, and the benchmark driver."""

import csv
import json
import math
import statistics
import subprocess
import sys
from contextlib import ExitStack

import numpy
import pytest

from breakdown import find_tail_cause, list_phase_durations, split_executor_time
from harness import EXECUTABLE, REPOSITORY_ROOT
from phases import Calibration, ExecutorSpan, Trace
from report import Report
from testbed import create_secret_file

SETUP = """
(load "examples/risk/pricing.scm")
(load "examples/risk/market.scm")
(load "examples/risk/simulation.scm")
(load "examples/risk/sample_data.scm")
(define sample-position-count 100)
(define books (publish-books! (read-csv (open-input-string (generate-prices-csv)))
                              (read-csv (open-input-string (generate-portfolio-csv)))))
(define (compute-figures)
  (map (lambda (pnl) (list (compute-value-at-risk pnl 0.99) (mean pnl)))
       (list (simulate-historical-pnl books) (simulate-monte-carlo-pnl books 200 1))))
"""
SIMPLE_DISCOUNT = "(define (compute-discount-factor expiry) (/ (+ 1 (* 0.05 expiry))))"
NO_DISCOUNT = "(define (compute-discount-factor expiry) 1.0)"


def start_analyst(runner, definitions=""):
    repl = runner.start_repl()
    repl.evaluate(SETUP + definitions)
    return repl


def compute_figures(repl):
    figures = repl.evaluate("(compute-figures)")
    assert figures.startswith("(("), repl.get_errors()
    return figures


def test_redefinition_matches_one_node_while_another_client_uses_the_same_names(alate):
    expected = [compute_figures(start_analyst(alate, definitions))
                for definitions in ("", SIMPLE_DISCOUNT, NO_DISCOUNT)]
    assert len(set(expected)) == 3
    cluster = alate.start_cluster(8, thread_count=1)
    analyst, colleague = start_analyst(cluster), start_analyst(cluster, NO_DISCOUNT)
    colleague.send_input("(compute-figures)\n" * 4)
    assert compute_figures(analyst) == expected[0]
    analyst.evaluate(SIMPLE_DISCOUNT)
    assert compute_figures(analyst) == expected[1]
    assert [colleague.read_line() for _ in range(4)] == [expected[2]] * 4


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_a_holder_that_fails_during_the_job_does_not_change_the_answer(alate, fault):
    cluster = alate.start_cluster(8, thread_count=1)
    analyst = start_analyst(cluster)
    expected = compute_figures(analyst)
    analyst.evaluate("""
        (define get-original-spot shard-spot)
        (define (shard-spot shard)
          (write-string (format "~a~%" (current-node)))
          (sleep 1)
          (get-original-spot shard))""")
    analyst.send_input("(compute-figures)")
    getattr(cluster, fault)(analyst.read_line())
    assert analyst.evaluate("").splitlines()[-1] == expected, analyst.get_errors()


def test_the_example_reads_csv_files_and_agrees_with_python(alate, tmp_path):
    prices = 50 * numpy.exp(numpy.random.default_rng(1).normal(0, 0.02, (200, 2)).cumsum(axis=0))
    with open(tmp_path / "prices.csv", "w", newline="") as file:
        csv.writer(file).writerows([["ACME", "0700"], *prices.tolist()])
    (tmp_path / "portfolio.csv").write_text("symbol,kind,quantity,strike,expiry,volatility\n"
                                            "ACME,Stock,100,,,\n0700,call,-30,50,0.25,0.4\n")

    def price_portfolio(stock_spot, spot):
        cdf, strike = statistics.NormalDist().cdf, 50 * math.exp(-0.03 * 0.25)
        d1 = math.log(spot / strike) / 0.2 + 0.1
        return 100 * stock_spot - 30 * (spot * cdf(d1) - strike * cdf(d1 - 0.2))

    pnl = [price_portfolio(*spots) - price_portfolio(*prices[-1])
           for spots in prices[-1] * prices[1:] / prices[:-1]]
    output = alate.run_command("run", "--nodes", 2, "examples/risk/main.scm", "--",
                               tmp_path / "prices.csv", tmp_path / "portfolio.csv").stdout
    historical, monte_carlo = (float(line.split()[-1]) for line in output.splitlines()
                               if "value at risk" in line)
    assert historical == pytest.approx(-numpy.quantile(pnl, 0.01), abs=0.006)
    assert monte_carlo == pytest.approx(2.326 * numpy.std(pnl), rel=0.1)


PRICE_ROWS = [(10, 100), (11, 90), (12, 120), (13, 150), (16, 200)]


@pytest.mark.parametrize("prices", [
    ["Date,ACME,CASH", *(f"2026-03-{day},{price},1" for day, price in reversed(PRICE_ROWS))],
    ["DATE,acme,Cash", *(f"03/{day}/2026,${price},1" for day, price in reversed(PRICE_ROWS))],
    ["ACME;CASH;Datum", *(f"{price};1;{day}.03.26" for day, price in reversed(PRICE_ROWS))],
    ["Price,Close,Close", "Ticker,ACME,CASH", "Date,,", "2026-03-17,,",
     *(f"2026-03-{day} 00:00:00-04:00,{price},1" for day, price in reversed(PRICE_ROWS))],
    ["timestamp,ACME,CASH", *(f"{86400 * day},{price},1" for day, price in reversed(PRICE_ROWS))],
    ["<DATE>,ACME,CASH", *(f"202603{day},{price},1" for day, price in reversed(PRICE_ROWS))],
    ["day,ACME,CASH", "20260314,null,", "20260309,,1",
     *(f"202603{day},{price},{'' if day == 12 else 1}" for day, price in reversed(PRICE_ROWS))],
])
def test_the_example_handles_date_order_gaps_constant_prices_and_case(alate, tmp_path, prices):
    (tmp_path / "prices.csv").write_text("\n".join(prices))
    (tmp_path / "portfolio.csv").write_text("Symbol,KIND,Quantity\nACME,stock,100\nCASH,stock,50\n")
    output = alate.run_command("run", "examples/risk/main.scm", "--", tmp_path / "prices.csv",
                               tmp_path / "portfolio.csv").stdout
    history = numpy.array([price for _, price in PRICE_ROWS])
    pnl = 100 * history[-1] * (history[1:] / history[:-1] - 1)
    assert f"{-numpy.quantile(pnl, 0.01):.2f}" in output and "nan" not in output


@pytest.mark.parametrize("last_price_row, positions, expected", [
    ("2026-03-12,3,", "acme,stock,1\nACME,stock,2\n", "2 positions in 1 underlyings"),
    ("2026-03-12,3,", "", "the portfolio has no positions"),
    ("2026-03-12,3,", "BETA,stock,1\n", "there is no price for BETA"),
    (",4,", "ACME,stock,1\n", "data row 3 of the prices has no date"),
])
def test_the_example_checks_its_inputs(alate, tmp_path, last_price_row, positions, expected):
    (tmp_path / "prices.csv").write_text(
        f"date,ACME,BETA\n2026-03-10,1,\n2026-03-11,2,\n{last_price_row}\n")
    (tmp_path / "portfolio.csv").write_text(f"symbol,kind,quantity\n{positions}")
    result = alate.run_command("run", "examples/risk/main.scm", "--", tmp_path / "prices.csv",
                               tmp_path / "portfolio.csv", check=False)
    assert expected in result.stdout + result.stderr


SMALL_LOAD_OPTIONS = (
    "--clients=2", "--shards=16", "--shard-mb=0.001", "--duration=2", "--burst-duration=1",
    "--live-positions=100", "--tick-rate=500", "--background-scale=0.002", "--timeout=400")


def start_driver(alate, cluster, report_path, *options):
    """With a `cluster` of None, the driver starts its own."""
    if cluster:
        options += (f"--connect={cluster.address}",)
    return subprocess.Popen(
        [sys.executable, REPOSITORY_ROOT / "bench/main_job/run.py", f"--alate={EXECUTABLE}",
         f"--json={report_path}", *options, *SMALL_LOAD_OPTIONS],
        env=alate.environment)


@pytest.mark.parametrize("fan_out", ["map", "nested", "sub-books", "async", "spawn", "sum"])
def test_the_benchmark_driver_checks_all_five_classes(alate, tmp_path, fan_out):
    cluster = alate.start_cluster(2, machine_count=2, thread_count=1)
    driver = start_driver(alate, cluster, tmp_path / "report.json", f"--fan-out={fan_out}")
    assert driver.wait() == 0
    report = json.loads((tmp_path / "report.json").read_text())
    assert {row["name"].split()[0] for row in report["rows"]} == {
        "what-if", "desk-var", "monte-carlo", "batch", "ticks"}
    assert {job["redefinition"] for job in report["jobs"]} == {"none", "literal", "structure"}
    assert {job["instruments"] for job in report["jobs"]} == {"options", "mixed", "snapshots"}


def test_the_benchmark_driver_keeps_the_positions_in_a_service(alate, tmp_path):
    driver = start_driver(alate, None, tmp_path / "report.json", "--nodes=2", "--positions=service")
    assert driver.wait() == 0


@pytest.mark.parametrize("layout, round_trip_ms", [("spread", 0), ("spread", 3), ("packed", 3)])
def test_the_benchmark_driver_checks_snapshot_jobs_on_its_own_cluster(
        alate, tmp_path, layout, round_trip_ms):
    driver = start_driver(alate, None, tmp_path / "report.json", f"--layout={layout}",
                          f"--round-trip-ms={round_trip_ms}", "--nodes=2",
                          "--instruments=snapshots", "--input=constant", "--batch-jobs=0")
    assert driver.wait() == 0
    jobs = json.loads((tmp_path / "report.json").read_text())["jobs"]
    assert all(job["is_correct"] for job in jobs)
    assert {job["split"] for job in jobs if job["instruments"] == "snapshots"} == {"scenario"}


@pytest.mark.parametrize("failure_duration, reachable_count, stopped_count, lost_count, is_valid", [
    (0, 100, 100, 0, True), (0, 100, 100, 1, False), (0, 90, 90, 0, False),
    (10, 100, 100, 140, True), (10, 100, 100, 160, False), (10, 100, 99, 0, False),
    (10, 90, 90, 240, True), (10, 90, 90, 260, False), (10, 100, 100, -1, False)])
def test_the_benchmark_accepts_only_the_losses_that_a_failure_explains(
        failure_duration, reachable_count, stopped_count, lost_count, is_valid):
    report = Report()
    report.add_ticks([100, reachable_count, 1000, stopped_count, 1000 - lost_count, 0], 100,
                     failure_duration)
    assert (report.problems == []) == is_valid


def test_the_reports_of_two_drivers_merge(alate, tmp_path):
    cluster = alate.start_cluster(2, machine_count=2, thread_count=1)
    paths = [tmp_path / f"report{index}.json" for index in range(2)]
    drivers = [start_driver(alate, cluster, path, "--driver-count=2", f"--driver-index={index}")
               for index, path in enumerate(paths)]
    assert [driver.wait() for driver in drivers] == [0, 0]
    what_if_times = {job["time"] for path in paths for job in json.loads(path.read_text())["jobs"]
                     if job["class"] == "what-if"}
    merged = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "bench/main_job/merge.py", *paths], text=True)
    assert f"what-if calm {len(what_if_times)} " in " ".join(merged.split())
    assert "live positions: 100\n" in merged


@pytest.mark.parametrize("node_count", [2, 3])
def test_a_run_on_several_machines_traces_every_valuation(alate, tmp_path, node_count):
    base_port = alate.allocate_ports(4)
    output_directory = tmp_path / "output"
    command = [sys.executable, REPOSITORY_ROOT / "bench/main_job/machine.py",
               f"--servers=127.0.0.1:{base_port},127.0.0.1:{base_port + 2}",
               "--listen-host=127.0.0.1", f"--nodes={node_count}", "--sample-interval=0.1",
               f"--secret-file={create_secret_file(tmp_path)}", "--phases=1", *SMALL_LOAD_OPTIONS,
               f"--output-directory={output_directory}", f"--alate={EXECUTABLE}"]
    with ExitStack() as stack:
        for index in range(2):
            server = stack.enter_context(subprocess.Popen(
                [*command, f"--index={index}", f"--data-directory={tmp_path / str(index)}"],
                env=alate.environment))
            stack.callback(server.terminate)
        subprocess.check_call([*command, "--index=2"], env=alate.environment)
    jobs = json.loads((output_directory / "driver-0.json").read_text())["jobs"]
    assert len({job["fan_out"] for job in jobs}) == 6
    for job in jobs:
        spans = job["trace"]["executors"]
        assert sum(span["valuation_count"] for span in spans) == job["valuations"]
    tables = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "bench/main_job/breakdown.py", output_directory],
        text=True)
    assert f"| what-if | {sum(job['class'] == 'what-if' for job in jobs)} | 0 |" in tables
    assert sorted(path.stem for path in output_directory.glob("*.csv")) == [
        "driver-0", "server-m0", "server-m1"]


def test_a_trace_is_corrected_for_the_offset_and_drift_of_a_clock():
    calibration = Calibration()
    calibration.add_clocks(["m0n1", "2000", "100e6", "105e6"])
    calibration.add_clocks(["m0n1", "2000", "200e6", "206e6"])
    trace = calibration.parse_trace(
        "client 141e6 142e6 161e6 162e6 m0n1 155.5e6 165.6e6 3e6 500".split(), 140)
    assert trace == Trace(1, 2, 21, 22, [ExecutorSpan("m0n1", 10, 20, 3, 500)])


@pytest.mark.parametrize("start, valuation_count, expected_cause", [
    (7, 100, "late start"), (3, 300, "more work"), (3, 100, "slower work")])
def test_the_breakdown_accounts_for_all_of_a_trace(start, valuation_count, expected_cause):
    typical = ExecutorSpan("m0n1", 3, 5, 1.5, 100)
    last = ExecutorSpan("m1n1", start, 9, 2, valuation_count)
    trace = Trace(1, 2, 10, 12, [typical, last, typical])
    assert find_tail_cause(trace) == expected_cause
    assert list(list_phase_durations(trace).values()) == [1, 1, start - 2, 9 - start, 1, 2]
    assert sum(split_executor_time(trace, 0.001)) == pytest.approx(9)


def test_the_many_nodes_benchmark_reports_a_paused_node(alate):
    output = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "bench/main_job/many_nodes.py", f"--alate={EXECUTABLE}",
         "--nodes=4", "--machines=2", "--processes=20", "--sample-seconds=0.2",
         "--scenarios", "idle", "hot-cell", "all-pairs", "failure"],
        env=alate.environment, text=True)
    assert "last report of a paused node" in output
