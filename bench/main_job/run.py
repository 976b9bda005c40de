#!/usr/bin/python3
"""Runs the risk workload from real REPL clients and checks every answer.

The defaults are a small load on a temporary local cluster. --fleet selects the full load, and
--connect an existing cluster. The exit status is 1 if any job failed or gave a wrong answer.

One job in five follows a redefinition of the pricer, which changes a literal or, in half of the
cases, the structure of the code. With --instruments snapshots, a historical job prices mixed
instruments from lists of daily records, always split by scenario into blocks of 10 to 25.

To spread the clients over machines, run one driver on each, with the same options except for
--driver-index. They start together, and merge.py combines their --json files. machine.py
starts the servers and the drivers of such a run, and breakdown.py shows where its time went.
"""

import argparse
import dataclasses
import functools
import json
import math
import multiprocessing
import resource
import sched
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from clients import Client, ClientPool, Request
from local_cluster import LocalCluster
from phases import Calibration
from reference import check_answer
from report import DURABLE_TICK_TARGET_MS, RECOVERY_TIMEOUT, TICK_TARGET_MS, Report
from shapes import DIMENSIONS, REVALUER_DEFINITIONS
from workload import BATCH, Job, Workload

BYTES_PER_POSITION = 72
PHASE_SAMPLE_MODULUS = 997  # A prime, so that the sample is independent of the choice of client.
MEMORY_SAMPLE_INTERVAL = 60
LIBRARY = "\n".join(REVALUER_DEFINITIONS.values())
BACKGROUND_KINDS = ("hot-cell", "large-graph", "code-churn", "migration")

# Name, type, default, value with --fleet, description.
SIZE_OPTIONS = (
    ("nodes", int, 8, 150, "server nodes of the local cluster"),
    ("machines", int, 2, 8, "failure domains of the local cluster"),
    ("machine-cores", int, 4, 4, "cores to which each of those is pinned"),
    ("clients", int, 8, 400, "interactive client processes"),
    ("shards", int, 48, 1200, "datasets"),
    ("shard-mb", float, 1, 20, "size of each dataset"),
    ("duration", float, 20, 600, "seconds of load"),
    ("rate-scale", float, 1, 1, "multiplies the arrival rates of 16, 3.6 and 0.4 jobs/s"),
    ("burst-duration", float, 2, 10, "seconds of each burst"),
    ("burst-factor", float, 3, 3, "multiplies the arrival rates in a burst"),
    ("batch-jobs", int, 1, 2, "batch jobs that are always running"),
    ("batch-lead", float, 0, 10, "seconds by which the batch jobs start before the other load"),
    ("batch-scale", float, 0.02, 1, "multiplies the 2,000,000 positions of a batch job"),
    ("live-positions", int, 20_000, 2_000_000, "processes that receive ticks"),
    ("tick-rate", float, 10_000, 600_000, "ticks per second"),
    ("background-scale", float, 0, 1, "size of the hot cell and large graph loads; 0 disables "
                                      "them, the code churn and the migration"),
)
# What --headroom changes in --fleet.
HEADROOM_SIZES = {"nodes": 1000, "machines": 40, "machine_cores": 8, "clients": 4000,
                  "shards": 12_000, "rate_scale": 10, "batch_jobs": 20,
                  "live_positions": 20_000_000, "tick_rate": 6_000_000}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(Path(__file__).resolve().parents[2] / "build/alate"))
    parser.add_argument("--connect", metavar="HOST:PORT,...", help="use this running cluster")
    parser.add_argument("--secret-file", help="the secret of the cluster given by --connect")
    parser.add_argument("--fleet", action="store_true", help="default to the full fleet load")
    parser.add_argument("--headroom", action="store_true", help="default to ten times that load")
    parser.add_argument("--layout", choices=("packed", "spread"), default="packed",
                        help="packed (default): the nodes of a machine share a router; spread: "
                             "each node is a separate machine, and all share the same cores")
    parser.add_argument("--round-trip-ms", type=float, default=0, metavar="MS",
                        help="add this round trip, such as 3, between the local cluster's machines "
                             "and to its clients, through relay processes that need spare cores")
    parser.add_argument("--driver-count", type=int, default=1,
                        help="drivers that share the clients and the jobs")
    parser.add_argument("--driver-index", type=int, default=0,
                        help="driver 0 also publishes the shards and runs the ticks")
    for name, kind, default, fleet_value, description in SIZE_OPTIONS:
        parser.add_argument(f"--{name}", type=kind, default=default,
                            help=f"{description} (default {default}, fleet {fleet_value})")
    parser.add_argument("--positions", choices=("processes", "service"), default="processes",
                        help="what keeps the live positions; a service's ticks are timed until "
                             "they are durable")
    parser.add_argument("--tick-interval", type=float, default=0.005,
                        help="seconds between two bursts of one feeder")
    parser.add_argument("--tick-order", choices=("sorted", "shuffled"), default="sorted",
                        help="all feeders visit the servers in one order, or each in its own")
    for name, choices in DIMENSIONS.items():
        parser.add_argument(f"--{name.replace('_', '-')}", nargs="+", choices=choices,
                            default=choices, help="the values that jobs draw (default: all)")
    parser.add_argument("--shards-per-job", type=int, nargs=2, default=(1, 1000),
                        metavar=("MIN", "MAX"), help="narrows the range of each interactive class")
    parser.add_argument("--user", help="run all clients as this user, instead of one user each")
    parser.add_argument("--background", nargs="+", choices=BACKGROUND_KINDS,
                        default=BACKGROUND_KINDS, help="the background loads to run")
    parser.add_argument("--burst-at", type=float, nargs="+",
                        help="start of each burst (default: a quarter of the duration)")
    parser.add_argument("--failure-at", type=float, default=math.inf,
                        help="start of the failure phase, in which a local cluster has one "
                             "machine paused; with --connect, cause the failure yourself")
    parser.add_argument("--failure-duration", type=float, default=60,
                        help="a failure that is permanent must last until the end of the run")
    parser.add_argument("--start-at", type=float, default=0, metavar="UNIX_TIME",
                        help="start the load no earlier than this")
    parser.add_argument("--timeout", type=float, default=120,
                        help="seconds to wait for unfinished jobs, and each report, at the end")
    parser.add_argument("--phases", type=float, default=0, metavar="FRACTION",
                        help="this fraction of the jobs returns timestamps for breakdown.py")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--json", type=Path, help="also write the report and every latency here")
    options = parser.parse_args()
    if not 0 <= options.driver_index < options.driver_count:
        parser.error("--driver-index must be at least 0 and below --driver-count")
    if options.driver_count > 1 and not options.connect:
        parser.error("--driver-count above 1 requires --connect")
    if not 0 <= options.round_trip_ms < math.inf:
        parser.error(f"--round-trip-ms must be finite and at least 0, not {options.round_trip_ms}")
    if not 0 <= options.phases <= 1:
        parser.error(f"--phases must be between 0 and 1, not {options.phases}")
    if options.connect and (options.layout != "packed" or options.round_trip_ms):
        parser.error("--layout and --round-trip-ms apply to a local cluster, not to --connect")
    if options.fleet or options.headroom:
        parser.set_defaults(**{entry[0].replace("-", "_"): entry[3] for entry in SIZE_OPTIONS})
    if options.headroom:
        parser.set_defaults(tick_order="shuffled", **HEADROOM_SIZES)
    return parser.parse_args()


def log_progress(message: str) -> None:
    print(f"[{time.strftime('%H:%M:%S')}] {message}", file=sys.stderr, flush=True)


class Benchmark:
    def __init__(self, options: argparse.Namespace, stack: ExitStack):
        self.options = options
        self.failure_start = min(options.failure_at, options.duration)
        self.failure_end = min(self.failure_start + options.failure_duration, options.duration)
        self.cluster = None
        addresses, secret_file = options.connect, options.secret_file
        if not addresses:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            self.cluster = stack.enter_context(closing(
                LocalCluster(options.alate, directory, options.round_trip_ms / 1000)))
            if options.layout == "spread":
                self.cluster.start_separate_nodes(options.nodes,
                                                  options.machines * options.machine_cores)
            else:
                self.cluster.start_nodes(options.nodes, options.machines, options.machine_cores)
            addresses, secret_file = ",".join(self.cluster.addresses), self.cluster.secret_file
        command = [options.alate, "repl", "--connect", addresses]
        if secret_file:
            command += ["--secret-file", str(secret_file)]
        position_count = round(options.shard_mb * 1e6 / BYTES_PER_POSITION)
        has_failure = self.failure_start < self.failure_end
        recovery_time = self.failure_end + (RECOVERY_TIMEOUT if has_failure else 0)
        definitions = (f"(define failure-start-time {self.failure_start})"
                       f"(define recovery-time {recovery_time})"
                       f"(define positions-per-shard {position_count})"
                       f"(define tick-order '{options.tick_order})"
                       f"(define driver-count {options.driver_count})"
                       f"(define driver-index {options.driver_index})")
        self.pool = stack.enter_context(closing(ClientPool(command, definitions, options.user)))
        self.workload = Workload(options.seed, options.shards, position_count, options.duration,
                                 options.driver_index,
                                 {name: getattr(options, name) for name in DIMENSIONS},
                                 options.shards_per_job)
        self.jobs: list[Job] = []
        self.start_time = 0.0
        self.start_unix_time = 0.0
        self.calibration = Calibration()
        self.report = Report(target_factor=2 if options.headroom else 1)

    def get_elapsed_time(self) -> float:
        return time.monotonic() - self.start_time

    def start_own_clients(self, user_prefix: str, total_count: int) -> list[Client]:
        """Starts this driver's share of `total_count` clients."""
        indexes = range(self.options.driver_index, total_count, self.options.driver_count)
        return [self.pool.start_client(f"{user_prefix}{index}", LIBRARY) for index in indexes]

    def submit_job(self, client: Client, job: Job) -> None:
        if job.redefinition is not None:
            client.redefine_pricer(job.redefinition)
        job.skew = client.skew
        job.is_traced = job.seed % PHASE_SAMPLE_MODULUS < self.options.phases * PHASE_SAMPLE_MODULUS
        if job.shape.input == "setting":
            if not client.running_job_count:  # An assignment would change a running job's answer.
                client.assign_fx_rate(job.fx_rate)
            job.fx_rate = client.fx_rate
        self.jobs.append(job)
        client.running_job_count += 1
        on_done = functools.partial(self.finish_job, client, job)
        self.pool.start_request(client, job.format_expression(), on_done)

    def finish_job(self, client: Client, job: Job, request: Request) -> None:
        job.latency = self.get_elapsed_time() - job.scheduled_time
        job.answer, job.trace_fields, job.error = request.numbers, request.details, request.error
        client.running_job_count -= 1
        if job.job_class == BATCH and self.get_elapsed_time() < self.options.duration:
            self.submit_batch_job(client)

    def submit_batch_job(self, client: Client) -> None:
        job = self.workload.draw_job(BATCH, self.get_elapsed_time(), self.options.batch_scale)
        self.submit_job(client, job)

    def schedule_events(self) -> sched.scheduler:
        """Starts the job clients. Arrivals are open loop: none waits for an earlier answer."""
        options = self.options
        events = sched.scheduler(self.get_elapsed_time, self.pool.poll_answers)
        analysts = self.start_own_clients("analyst", options.clients)
        bursts = [(start, start + options.burst_duration)
                  for start in options.burst_at or [options.duration / 4]]
        rate_scale = options.rate_scale / options.driver_count
        for job in self.workload.draw_arrivals(rate_scale, bursts, options.burst_factor):
            client = analysts[job.seed % len(analysts)]
            events.enterabs(job.scheduled_time, 0, self.submit_job, (client, job))
        if self.cluster and self.failure_start < self.failure_end:
            events.enterabs(self.failure_start, 0, self.cluster.set_last_machine_paused, (True,))
            events.enterabs(self.failure_end, 0, self.cluster.set_last_machine_paused, (False,))
        events.enterabs(options.duration, 0, log_progress, ("waiting for unfinished jobs",))
        return events

    def sample_memory(self, client: Client, sample_time: int) -> None:
        def record_sample(request: Request) -> None:
            if request.numbers:  # There are none while a server is unreachable.
                self.report.figures[f"server MB at {sample_time} s"] = request.numbers[1] / 1e6

        self.pool.start_request(client, "(measure-servers)", record_sample)

    def measure_clocks(self, client: Client) -> None:
        self.calibration.add_clocks(self.pool.evaluate_details(client, "(measure-clocks)"))

    def run_load(self) -> float:
        """Returns the CPU seconds that the servers used during the load, or NaN if unknown."""
        options, pool = self.options, self.pool
        controller = pool.start_client("market-data", LIBRARY)
        runs_ticks = options.live_positions > 0 and options.driver_index == 0
        uses_service = options.positions == "service"
        setup_expressions = ["(list)"]
        if options.driver_index == 0:
            setup_expressions.append(f"(publish-shards! {options.shards})")
        if runs_ticks:
            setup_expressions.append(
                f"(start-service-positions! {options.live_positions})" if uses_service
                else f"(start-live-positions! {options.live_positions} run-feeder)")
        log_progress("starting the clients")
        setup = pool.start_request(controller, " ".join(setup_expressions),
                                   lambda _: log_progress("the servers' setup has ended"))
        events = self.schedule_events()
        background_kinds = options.background if options.background_scale else ()
        background_clients = {kind: pool.start_client(kind) for kind in background_kinds}
        batch_clients = self.start_own_clients("batch", options.batch_jobs)
        pool.wait_for_clients()
        log_progress("waiting for the shards, the live positions and any other drivers")
        pool.wait_for_numbers(setup)
        round_trip_seconds, = pool.evaluate(controller, "(measure-round-trip)")
        self.report.figures["server round trip ms"] = round_trip_seconds * 1000
        if options.driver_count > 1:
            pool.evaluate(controller, "(wait-for-drivers)")
        if options.phases:
            self.measure_clocks(controller)
            self.calibration.add_valuation_times(
                pool.evaluate_details(controller, "(measure-valuation-times)"))
        time.sleep(max(0, options.start_at - options.batch_lead - time.time()))

        initial_cpu_seconds, initial_bytes = pool.evaluate(controller, "(measure-servers)")
        self.start_time = time.monotonic() + options.batch_lead
        self.start_unix_time = time.time() + options.batch_lead
        for client in batch_clients:
            self.submit_batch_job(client)
        while self.get_elapsed_time() < 0:
            pool.poll_answers(-self.get_elapsed_time())
        log_progress(f"running the load for {options.duration:g} s")
        if runs_ticks:
            pool.evaluate(controller, f"(start-ticks! {options.tick_rate:f} {options.tick_interval}"
                          f" {options.duration} {self.failure_start} {self.failure_end})")
        background_requests = {
            kind: pool.start_request(
                client, f"(run-background-load '{kind} {options.duration} "
                        f"{options.background_scale})")
            for kind, client in background_clients.items()
        }
        for sample_time in range(0, int(options.duration), MEMORY_SAMPLE_INTERVAL)[1:]:
            events.enterabs(sample_time, 0, self.sample_memory, (controller, sample_time))
        events.run()
        deadline = options.duration + options.timeout
        while (any(client.running_job_count for client in pool.clients)
               and self.get_elapsed_time() < deadline):
            pool.poll_answers(0.1)

        failure_duration = self.failure_end - self.failure_start
        cpu_seconds = math.nan
        pool.request_timeout = options.timeout
        try:  # The jobs of an overloaded cluster are reported even if its servers do not answer.
            final_cpu_seconds, final_bytes = pool.evaluate(controller, "(measure-servers)")
            cpu_seconds = final_cpu_seconds - initial_cpu_seconds
            measured_time = options.batch_lead + self.get_elapsed_time()
            self.report.figures["server cores busy"] = cpu_seconds / measured_time
            self.report.figures["server MB before"] = initial_bytes / 1e6
            self.report.figures["server MB after"] = final_bytes / 1e6
            if options.phases:
                self.measure_clocks(controller)
            if runs_ticks:
                numbers = pool.evaluate(
                    controller, f"(collect-tick-reports {'#t' if failure_duration else '#f'})")
                self.report.add_ticks(numbers, options.duration,
                                      0 if uses_service else failure_duration,
                                      DURABLE_TICK_TARGET_MS if uses_service else TICK_TARGET_MS)
            for kind, request in background_requests.items():
                self.report.add_background(kind, pool.wait_for_numbers(request))
        except RuntimeError as error:
            self.report.problems.append(str(error))
        return cpu_seconds

    def check_jobs(self, cpu_seconds: float) -> None:
        log_progress(f"checking {len(self.jobs)} answers")
        with multiprocessing.Pool(min(8, multiprocessing.cpu_count())) as workers:
            for job, is_correct in zip(self.jobs, workers.map(check_answer, self.jobs, 1)):
                job.is_correct = is_correct
        self.report.add_jobs(self.jobs, self.failure_start, self.failure_end)
        valuation_count = sum(job.count_valuations() for job in self.jobs if job.is_correct)
        self.report.figures["checked valuations"] = valuation_count
        if not math.isnan(cpu_seconds):
            self.report.figures["valuations per core-second"] = valuation_count / cpu_seconds

    def describe_job(self, job: Job) -> dict[str, object]:
        trace = job.trace_fields and dataclasses.asdict(self.calibration.parse_trace(
            job.trace_fields, self.start_unix_time + job.scheduled_time))
        return {"class": job.job_class.name, "time": job.scheduled_time, "latency": job.latency,
                "valuations": job.count_valuations(), "redefinition": job.get_redefinition_kind(),
                "is_correct": job.is_correct, "is_compact": job.is_compact(),
                "result_bytes": job.count_result_bytes(), "is_traced": job.is_traced,
                "trace": trace or None, **dataclasses.asdict(job.shape)}

    def write_json(self, path: Path) -> None:
        path.write_text(json.dumps({
            **dataclasses.asdict(self.report), "start_unix_time": self.start_unix_time,
            "duration": self.options.duration, "calibration": dataclasses.asdict(self.calibration),
            "jobs": list(map(self.describe_job, self.jobs))}))


def main() -> int:
    options = parse_options()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        cpu_seconds = benchmark.run_load()
    benchmark.check_jobs(cpu_seconds)
    print(benchmark.report.format_text())
    if options.json:
        benchmark.write_json(options.json)
    return 1 if benchmark.report.problems else 0


if __name__ == "__main__":
    sys.exit(main())
