"""`alate top`, `alate kill` and --http."""

import json
import re
import shutil
import signal
import socket
import subprocess
import urllib.error
import urllib.request

import pytest

from browser import OPTIONS, open_page
from harness import wait_until

START_WORK = """
(spawn 'server (lambda ()
                 (let ((hit-count 0))
                   (spawn (lambda () hit-count))
                   (let loop () (set! hit-count (+ hit-count 1)) (send (self) 1) (recv) (loop)))))
(job-submit '<b>nightly</b> (lambda () (sleep 1000)))
"""


def require_program(name):
    return pytest.mark.skipif(
        not shutil.which(name), reason=f"needs {name}: scripts/install_packages.sh monitoring")


def fetch_text(address, path, method="GET"):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(f"http://{address}{path}", method=method)
    with opener.open(request, timeout=30) as response:
        return response.read().decode()


def read_top(server, view):
    return json.loads(server.run_client("top", "--by", view, "--json").stdout)[f"{view}s"]


@pytest.fixture
def http_address(alate):
    return f"127.0.0.1:{alate.allocate_ports()}"


@pytest.fixture
def server(alate, http_address):
    server = alate.start_node("server", "--http", http_address)
    server.start_repl("--user", 'a"lice').evaluate(START_WORK)
    return server


def test_top_shows_each_view(server):
    [node] = read_top(server, "node")
    assert node["name"] == "server" and node["processes"] >= 2
    assert node["cpu_percent"] > 0 and node["messages_per_second"] > 0
    assert read_top(server, "user")[0]["user"] == 'a"lice'
    assert [row["job"] for row in read_top(server, "job")] == ["<b>nightly</b>"]
    assert read_top(server, "cell")[0]["cell"] == "hit-count"
    assert server.run_client("top").stdout.split()[:4] == ["NAME", "MACHINE", "STATUS", "CPU%"]


def test_failed_nodes_stay_listed_as_down_until_they_return(alate):
    http_address = f"127.0.0.1:{alate.allocate_ports(4)}"
    cluster = alate.start_cluster(4, "--http", http_address)

    def fetch_statuses():
        rows = json.loads(fetch_text(http_address, "/cluster.json"))["nodes"]
        return {row["name"]: row["status"] for row in rows}

    cluster.signal_node("n3", signal.SIGTERM)
    wait_until(lambda: "n3" not in fetch_statuses())
    cluster.kill_node("n1")
    cluster.pause_node("n2")
    expected = {"n0": "up", "n1": "down", "n2": "down"}
    wait_until(lambda: fetch_statuses() == expected)
    assert {row["name"]: row["status"] for row in read_top(cluster, "node")} == expected
    assert [node["up"] for node in cluster.get_nodes().values()] == [True, False, False, False]
    gauges = re.findall(r'alate_server_up{server="(\w+)".*} (\d)',
                        fetch_text(http_address, "/metrics"))
    assert dict(gauges) == {"n0": "1", "n1": "0", "n2": "0"}
    cluster.resume_node("n2")
    cluster.restart_node("n1")
    wait_until(lambda: fetch_statuses() == dict.fromkeys(expected, "up"))


def test_kill_stops_one_job_or_user(server):
    other = server.start_repl("--user", "bob")
    other.evaluate(
        "(define pid (spawn 'server (lambda () (recv (('call from x) (reply from x))))))")
    assert server.run_client("kill", "--job", "<b>nightly</b>").stdout.startswith("killed")
    wait_until(lambda: read_top(server, "job") == [])
    assert server.run_client("kill", "--user", 'a"lice').stdout == "killed 1 process\n"
    wait_until(lambda: [row["user"] for row in read_top(server, "user")] == ["bob"])
    assert other.evaluate("(call pid 'alive)") == "alive"
    assert server.run_client("kill", check=False).returncode == 2


def test_health_check_survives_idle_and_malformed_connections(server, http_address):
    host, port = http_address.split(":")
    connections = [socket.create_connection((host, port)) for _ in range(100)]
    connections[-1].sendall(b"\xff" * 1000)
    assert fetch_text(http_address, "/health") == "ok\n"
    for path, method, expected in (("/absent", "GET", 404), ("/", "POST", 405)):
        with pytest.raises(urllib.error.HTTPError) as raised:
            fetch_text(http_address, path, method)
        assert raised.value.code == expected
    for connection in connections:
        connection.close()


@require_program("prometheus")
def test_prometheus_scrapes_the_metrics(alate, server, http_address):
    metrics = fetch_text(http_address, "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    configuration = alate.create_path("prometheus.yml")
    configuration.write_text(json.dumps({"scrape_configs": [
        {"job_name": "alate", "scrape_interval": "1s",
         "static_configs": [{"targets": [http_address]}]}]}))
    address = f"127.0.0.1:{alate.allocate_ports()}"

    def query_samples():
        try:
            response = fetch_text(address, "/api/v1/query?query=alate_user_processes")
        except OSError:
            return None
        return json.loads(response)["data"]["result"]

    with subprocess.Popen(["prometheus", f"--config.file={configuration}",
                           f"--storage.tsdb.path={alate.create_path('samples')}",
                           f"--web.listen-address={address}"]) as prometheus:
        try:
            assert wait_until(query_samples, 90)[0]["metric"]["user"] == 'a"lice'
        finally:
            prometheus.kill()


@require_program("chromium")
def test_browser_renders_the_live_page(alate, server, http_address):
    page = subprocess.run(
        ["chromium", *OPTIONS,
         f"--user-data-dir={alate.create_path('browser')}", "--virtual-time-budget=1500",
         "--dump-dom", f"http://{http_address}/"],
        capture_output=True, text=True, timeout=120, check=True).stdout
    assert '<td class="string">server</td>' in page
    assert "&lt;b&gt;nightly&lt;/b&gt;" in page


@require_program("chromium")
def test_live_page_keeps_the_history_of_a_failed_machine(alate, http_address):
    cluster = alate.start_cluster(1, "--http", http_address)
    for label in "bc":
        cluster.add_machine(1, "--name-prefix", label, "--machine", label, "--threads", 2)
    repl = cluster.start_repl()
    long_name = "w" * 400
    wait_until(lambda: repl.evaluate("(length (nodes))") == "3")
    repl.evaluate(f"""
        (define (run-job name thunk) (guard (error (#t #f)) (job-result (job-submit name thunk))))
        (run-job 'broken (lambda () (error "no price")))
        (for-each (lambda (index) (run-job index list)) (iota 25))
        (define (price-trade index) (sleep 1.1))
        (run-job '{long_name} (lambda () (parallel-map price-trade '(0))))""")
    runner = repl.evaluate(f"(cdr (assq 'node (job-status '{long_name})))")
    page_node = next(iter(cluster.get_nodes()))
    failed_node = runner if runner != page_node else list(cluster.get_nodes())[-1]

    with open_page(f"http://{http_address}/", alate.create_path("browser")) as page:
        def read_rows(table):
            return page.evaluate(f"""[...document.getElementById("{table}").rows].slice(1)
                                     .map(row => [...row.cells].map(cell => cell.textContent))""")

        wait_until(lambda: any("done" in row for row in read_rows("maps")), 60)
        cluster.pause_node(failed_node)
        wait_until(lambda: any("down" in row for row in read_rows("nodes")), 60)
        jobs = read_rows("job_states")
        assert [row[0] for row in jobs] == [long_name, *map(str, range(24, -1, -1)), "broken"]
        assert all(re.fullmatch(r"\d{4}-\d\d-\d\d [\d:]{8}", time) for time in jobs[0][3:5])
        for table in ("job_traces", "maps"):
            [row] = read_rows(table)
            assert long_name in row and any(field.startswith("price-trade") for field in row)
        assert page.evaluate("""[...document.querySelectorAll("#job_states td")]
                                .every(cell => cell.offsetWidth < 500)""")

        for selector in ("#summary", "#job_states td", "body"):
            page.evaluate(f"getSelection().selectAllChildren(document.querySelector('{selector}'))")
            wait_until(lambda: "not refreshed" in page.evaluate("notice.textContent"))
            page.evaluate("getSelection().empty()")
            wait_until(lambda: "not refreshed" not in page.evaluate("notice.textContent"))
        cluster.resume_node(failed_node)
