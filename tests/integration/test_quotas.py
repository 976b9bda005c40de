"""A runaway client ends in a limit error or `memory-limit`, and other clients carry on."""

import re
import resource
import subprocess
from pathlib import Path

import pytest

from harness import DEFAULT_TIMEOUT, EXECUTABLE, IS_SANITIZED, wait_until

# Longer names reach the limit on names in fewer puts, which are slow under a sanitizer.
NAME_LENGTH = 50_000 if IS_SANITIZED else 5_000


def retain_forever(expression):
    return f"(do ((index 0 (+ index 1)) (items '() (cons {expression} items))) (#f))"


def catch_limit(expression):
    return f"(guard (error ((limit-error? error) 'limited)) {expression})"


def read_memory_size(server, field):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) << 10


RUNAWAYS = {
    "recursion": "(let loop () (+ 1 (loop)))",
    "allocation": "(let loop ((items '())) (loop (cons (make-vector 10 items) items)))",
    "single allocation": "(vector-length (make-vector 10000000000 0))",
    "spawning": "(let loop () (spawn-link (lambda () (recv))) (loop))",
    "many heaps": """(let loop ()
                       (spawn-link (lambda () (let ((items (iota 100000))) (recv) items)))
                       (sleep 0.001)
                       (loop))""",
    "own mailbox": "(let loop () (send (self) (iota 100)) (loop))",
    "other client's mailbox": "(let loop () (send (whereis 'counter) (iota 100)) (loop))",
    "monitors": "(let loop () (monitor (whereis 'counter)) (loop))",
    "frozen values": "(let loop ((items '())) (loop (cons (freeze (make-vector 1000 0)) items)))",
    "shared cell": """(let ((items '()))
                        (spawn (lambda () items))
                        (let loop () (set! items (cons (make-vector 100 0) items)) (loop)))""",
    "weak table": """(let ((table (make-weak-table)))
                       (do ((key 0 (+ key 1))) (#f) (weak-table-set! table key key)))""",
    "names": """(do ((index 0 (+ index 1))) (#f)
                  (register! (string->symbol (number->string index)) (self)))""",
    "groups": "(do ((index 0 (+ index 1))) (#f) (group-join! (cons index (make-string 5000))))",
    "tasks": "(let loop () (async (lambda () (recv))) (loop))",
    "string port": """(let ((port (open-output-string)) (text (make-string 10000)))
                        (let loop () (write-string text port) (loop)))""",
    "running jobs": """(do ((index 0 (+ index 1)) (parent (self))) (#f)
                         (job-submit index (lambda ()
                                             (let ((items (make-vector 100000 0)))
                                               (send parent 'started)
                                               (recv)
                                               items)))
                         (recv))""",
    "symbols": retain_forever("(string->symbol (number->string index))"),
    "code": retain_forever("(eval `(lambda () ',(iota 500 index)) (interaction-environment))"),
    "macros": retain_forever("""(eval `(define-syntax ,(gensym) (syntax-rules () ((_) ,(iota 99))))
                                      (interaction-environment))"""),
    "input ports": retain_forever("(open-input-string (make-string 100000))"),
    "task results": retain_forever("""(let ((task (async (lambda () (make-bytevector 500000 1)))))
                                        (await task)
                                        task)"""),
    "dropped datasets": retain_forever("""(begin (dataset-put! index (make-vector 100000 index))
                                                 (let ((value (dataset-ref index)))
                                                   (dataset-drop! index)
                                                   value))"""),
    "write-once names": f"""(do ((index 0 (+ index 1))) (#f)
                             (let ((name (cons index (make-string {NAME_LENGTH} #\\a))))
                               (dataset-put! name index)
                               (dataset-drop! name)))""",
    "daemons": """(let loop ()
                    (spawn-daemon (lambda () (let ((items (make-vector 10000 0))) (recv) items)))
                    (loop))""",
    "simultaneous allocations": """(let ((allocate (lambda ()
                                                     (let ((items (make-vector 3500000 0)))
                                                       (recv)
                                                       items))))
                                     (for-each spawn-link (make-list 100 allocate))
                                     (recv))""",
    "bignum": "(let loop ((number 3)) (loop (* number number)))",
}

START_COUNTER = """
(define counter
  (spawn 'server (lambda ()
                   (register! 'counter (self))
                   (let ((items (iota 10000)))
                     (let loop ()
                       (recv (('call from _) (reply from (length (freeze items)))))
                       (loop))))))
(call counter 'count)
"""
IS_LIMIT = "(lambda (reason) (or (eq? reason 'memory-limit) (limit-error? reason) reason))"


@pytest.fixture
def server(alate):
    """A 64 MiB node whose peak is checked. Each thread keeps several MiB that nobody pays for."""
    node = alate.start_node("server", "--max-memory", "64M")
    yield node
    assert IS_SANITIZED or read_memory_size(node, "VmHWM") < 192 << 20


@pytest.fixture
def other_client(server):
    repl = server.start_repl()
    assert repl.evaluate(START_COUNTER) == "10000"
    return repl


@pytest.mark.parametrize("name", RUNAWAYS)
def test_runaway_process_ends_alone(server, other_client, name):
    assert server.evaluate(f"""
        (spawn-monitor 'server (lambda () {RUNAWAYS[name]}))
        (recv (('down _ _ reason) ({IS_LIMIT} reason)))""") == "#t"
    assert other_client.evaluate("(call counter 'count)") == "10000", other_client.get_errors()


def test_remote_flood_raises_in_the_sender(server, other_client):
    assert server.evaluate("""
        (guard (error ((limit-error? error) 'limited))
          (let ((target (whereis 'counter 'server)))
            (let loop () (send target (iota 100)) (loop))))""") == "limited"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_remote_flood_of_a_busy_receiver_is_measured_by_its_decoded_size(alate):
    server = alate.start_node("server", "--max-memory", "128M")
    repl = server.start_repl()
    # The receiver examines nothing until its call returns.
    repl.evaluate("""
        (define parent (self))
        (define receiver (spawn 'server (lambda ()
                                          (register! 'receiver (self))
                                          (call parent 'wait)
                                          (recv (('call from _) (reply from 'alive))))))
        (define waiting-call (recv (('call from 'wait) from)))""")
    assert server.evaluate(catch_limit("""
        (let ((target (whereis 'receiver 'server)))
          (let loop () (send target (iota 100)) (loop)))""")) == "limited"
    assert repl.evaluate("(reply waiting-call #t) (call receiver 'ping)") == "alive"


@pytest.mark.parametrize("add, remove", [("(register! name (self))", "(unregister! name)"),
                                         ("(group-join! name)", "(group-leave! name)")])
def test_removed_name_is_no_longer_charged(server, add, remove):
    # The names total 50 MB, and the client's share is 32 MB.
    assert server.evaluate(f"""
        (await (async (lambda ()
                        (let ((name (string->symbol (make-string 100000 #\\a))))
                          (do ((count 0 (+ count 1))) ((= count 500) count)
                            {add} {remove})))))""") == "500"


def test_open_files_of_one_client_leave_descriptors_for_another(server):
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (256, 256))
    open_all_files = """
        (let loop ((ports '()))
          (guard (error ((limit-error? error) ports))
            (loop (cons (open-input-file "README.md") ports))))"""
    task = f"(await (async 'server (lambda () {open_all_files})))"
    repl = server.start_repl()
    assert repl.evaluate(f"(define ports {task}) (length ports)") == "96"
    repl.evaluate("(for-each close-port ports)")
    assert repl.evaluate(f"(define ports {task}) (length ports)") == "96"
    assert server.evaluate(f"(length {task})") == "48"


@pytest.mark.parametrize("form", ["spawn", "spawn-daemon"])
def test_remote_spawn_flood_stops_the_parent(server, other_client, form):
    assert server.evaluate(f"""
        (spawn-monitor (lambda () (let loop () ({form} 'server (lambda () (recv))) (loop))))
        (recv (('down _ _ reason) reason))""") == "memory-limit"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_task_past_the_share_raises_in_its_caller(server, other_client):
    assert server.evaluate("""
        (guard (error ((limit-error? error) 'limited))
          (let loop ()
            (do ((count 0 (+ count 1))) ((= count 500)) (async (lambda () (recv))))
            (await (async (lambda () #t)))
            (loop)))""") == "limited"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_refused_remote_process_exits_before_computing_ones_run(alate):
    server = alate.start_node("server", "--max-memory", "64M", thread_count=1)
    # A turn of the accepted processes takes over a minute.
    assert server.evaluate("""
        (let loop ()
          (spawn-monitor 'server (lambda () (let spin () (spin))))
          (recv (('down _ _ reason) reason) (after 0 (loop))))""") == "memory-limit"


def test_repl_keeps_its_definitions_after_each_runaway(alate):
    repl = alate.start_repl("--max-memory", "64M")
    repl.evaluate("(define kept 42)")
    for _ in range(10):
        guarded = f"(guard (error ((limit-error? error) 'limited)) {RUNAWAYS['recursion']})"
        assert repl.evaluate(guarded) == "limited"
    repl.evaluate(RUNAWAYS["allocation"])
    assert repl.evaluate("(let ((pid (self))) (spawn (lambda () (send pid kept))) (recv))") == "42"


def test_short_request_does_not_wait_for_runnable_processes_of_another_client(alate):
    server = alate.start_node("server", thread_count=1)
    server.start_repl().evaluate("""
        (do ((index 0 (+ index 1))) ((= index 20000))
          (spawn 'server (lambda () (let loop () (loop)))))""")
    # One queue for all clients would need 20 s of time slices for each request.
    assert server.evaluate("""
        (let ((parent (self)))
          (fold (lambda (index total)
                  (spawn 'server (lambda () (send parent index)))
                  (+ total (recv)))
                0 (iota 100)))""") == "4950"


@pytest.mark.parametrize("sender_node", ["'server", "(current-node)"])
def test_slow_receiver_throttles_its_sender(server, sender_node):
    # The messages total 40 MB, and the client's share is 32 MB.
    assert server.evaluate(f"""
        (define parent (self))
        (define (receive-batch)
          (sleep 0.001)
          (do ((index 0 (+ index 1))) ((= index 10)) (recv)))
        (define receiver
          (spawn-link 'server (lambda ()
                                (do ((index 0 (+ index 1))) ((= index 1000)) (receive-batch))
                                (send parent 'complete))))
        (spawn-link {sender_node} (lambda ()
                                    (do ((index 0 (+ index 1))) ((= index 10000))
                                      (when (= (modulo index 100) 0) (sleep 0.001))
                                      (send receiver (make-bytevector 4000 0)))))
        (recv)""") == "complete"


def test_full_node_without_a_disk_refuses_a_dataset_until_one_is_dropped(alate):
    repl = alate.start_repl("--max-memory", "64M")
    repl.evaluate("(define (put-shard! index) (dataset-put! index (make-vector 500000 index)))")
    stored_count = int(repl.evaluate("""
        (find (lambda (index) (guard (error ((limit-error? error) #t)) (put-shard! index) #f))
              (iota 40))"""))
    assert 4 <= stored_count <= 16
    assert repl.evaluate(f"(dataset-sum vector-length (iota {stored_count}))") == str(
        stored_count * 500000)
    repl.evaluate(f"(for-each dataset-drop! '(0 1 2)) (put-shard! {stored_count})")
    assert repl.evaluate(f"(with-dataset {stored_count} vector-length)") == "500000"


def test_node_with_a_disk_stores_more_datasets_than_its_memory(server, other_client):
    # The files are a quarter of the size of the values.
    repl = server.start_repl()
    repl.evaluate("""
        (for-each (lambda (index) (dataset-put! index (make-vector 250000 index))) (iota 60))""")
    assert repl.evaluate(
        "(dataset-sum (lambda (shard) (vector-ref shard 9)) (iota 60))") == "1770", (
        repl.get_errors())
    assert other_client.evaluate("(call counter 'count)") == "10000"


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer multiplies the 2 GiB of frames")
def test_recursion_is_limited_on_a_node_with_a_larger_share(alate):
    assert alate.evaluate(f"""
        (list (guard (error ((limit-error? error) (error-object-message error)))
                {RUNAWAYS["recursion"]})
              (let count ((depth 1000000)) (if (zero? depth) 0 (+ 1 (count (- depth 1))))))
        """, "--max-memory", "16G") == (
        '("the recursion is deeper than the limit of 2 GiB of stack frames" 1000000)')


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer fails first")
@pytest.mark.parametrize("option", ["-v", "-d"])
def test_virtual_memory_limit_is_explained(option):
    result = subprocess.run(["sh", "-c", f'ulimit {option} 4000000; "$0" eval 1', EXECUTABLE],
                            capture_output=True, text=True)
    assert result.returncode == 1 and "use --max-memory instead" in result.stderr


def test_garbage_in_the_shared_space_causes_no_error(server):
    assert server.evaluate("""
        (await (async (lambda ()
                        (let ((kept (freeze (make-vector 2500000 0))))
                          (do ((count 0 (+ count 1))) ((= count 100) (vector-length kept))
                            (freeze (make-vector 200000 count))
                            (spawn list))))))""") == "2500000"


def test_root_that_ignores_its_limit_errors_exits(server, other_client):
    assert server.evaluate(catch_limit(f"""
        (await (async (lambda ()
                        {retain_forever(catch_limit("(freeze (make-vector 500000 0))"))})))
        """)) == "limited"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_large_client_survives_while_others_fill_the_node(server):
    large = server.start_repl("--user", "large")
    assert large.evaluate("""
        (define holder
          (spawn 'server (lambda ()
                           (let ((bytes (make-bytevector 12000000 0)))
                             (let loop ()
                               (recv (('call from _)
                                      (sleep 0.3)
                                      (spawn list)
                                      (reply from (bytevector-length bytes))))
                               (loop))))))
        (call holder 'count)""") == "12000000"
    for user in range(4):
        server.evaluate(f"""
            (do ((index 0 (+ index 1))) ((= index 100))
              (dataset-put! (list {user} index) (make-vector 30000 index)))""", "--user", user)
    assert large.evaluate("(call holder 'count)") == "12000000", large.get_errors()


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer multiplies resident memory")
@pytest.mark.parametrize("name", ["allocation", "frozen values"])
def test_many_runaway_clients_stay_within_the_limit_of_the_node(alate, name):
    server = alate.start_node("server", "--max-memory", "256M")
    clients = [server.start_repl() for _ in range(120)]
    for client in clients:
        client.evaluate(f"""
            (define parent (self))
            (spawn-monitor 'server (lambda ()
                                     (group-join! 'runaways)
                                     (send parent 'ready)
                                     (recv)
                                     {RUNAWAYS[name]}))
            (recv)""")
    server.evaluate("""
        (await (async (lambda ()
                        (for-each (lambda (pid) (send pid 'start)) (group-members 'runaways)))))""")
    for client in clients:
        assert client.evaluate("(recv (('down _ _ reason) reason))") == "memory-limit"
    assert read_memory_size(server, "VmHWM") < 256 << 20


CLIENT_RUNAWAYS = {
    "large capture": "(await (async (lambda () (bytevector-length large))))",
    "large element": "(parallel-map bytevector-length (list large))",
    "large dataset": "(dataset-put! 'large large)",
    "large request": "(call (whereis 'counter 'server) large)",
    "large spawn": "(spawn 'server (lambda () large)) (recv)",
    "exports": retain_forever("(await (async (lambda () (box (make-vector 20000 0)))))"),
    "remote cell": """(let ((cell (await (async (lambda () (box '()))))))
                        (let loop ((index 0))
                          (set-box! cell (cons (iota 2000 index) (unbox cell)))
                          (loop (+ index 1))))""",
    "remote port": """(let ((port (await (async open-output-string))))
                        (let loop () (write-string (make-string 100000) port) (loop)))""",
    "remote monitors":
        "(let ((pid (whereis 'counter 'server))) (let loop () (monitor pid) (loop)))",
}


@pytest.mark.parametrize("name", CLIENT_RUNAWAYS)
def test_client_with_more_memory_than_the_server_gets_a_limit_error(server, other_client, name):
    size = 70_000_000 if name.startswith("large") else 0
    assert server.evaluate(f"""(define large (make-bytevector {size} 1))
                               {catch_limit(CLIENT_RUNAWAYS[name])}""") == "limited"
    assert other_client.evaluate("(call counter 'count)") == "10000"


OVERSIZE_OPERATIONS = {
    "send, then recv": "(send counter (make-large-value)) (recv)",
    "send, then call": "(send counter (make-large-value)) (call counter 'count)",
    "send, then send":
        "(send counter (make-large-value)) (do () (#f) (sleep 0.01) (send counter 0))",
    "migrate!": """(let ((pid (spawn (lambda () (let ((kept (make-large-value)))
                                                  (reply (cadr (recv)) #t)
                                                  (send (recv) kept))))))
                     (call pid 'ready)
                     (migrate! pid 'server))""",
    "proxy write": "(set-box! (await (async (lambda () (box 0)))) (make-large-value))",
}


@pytest.mark.parametrize("operation", OVERSIZE_OPERATIONS)
def test_oversize_value_raises_a_limit_error_and_fires_no_monitor(server, other_client, operation):
    assert server.evaluate(f"""
        (define (make-large-value) (make-bytevector 40000000 1))
        (define counter (whereis 'counter 'server))
        (monitor-node 'server)
        (let ((outcome {catch_limit(OVERSIZE_OPERATIONS[operation])}))
          (list outcome (recv (message message) (after 0.1 'no-report))))
        """) == "(limited no-report)"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_refused_reply_raises_a_limit_error_in_the_caller(server):
    assert server.evaluate(f"""
        (define parent (self))
        (define (request-bytes size) {catch_limit("(bytevector-length (call parent size))")})
        (spawn-link 'server (lambda ()
                              (let ((first (request-bytes 40000000)))
                                (send parent (list first (request-bytes 10))))))
        (let loop ()
          (recv (('call from size) (reply from (make-bytevector size 1)) (loop))
                (results results)))""") == "(limited 10)"


@pytest.mark.parametrize("count", [40, 1000])
def test_server_does_not_keep_what_only_the_client_needs(server, count):
    assert server.evaluate(f"""
        (define shards
          (map (lambda (index) (freeze (make-vector {10_000_000 // count} index))) (iota {count})))
        (apply + (map (lambda (shard) (await (async (lambda () (vector-ref shard 0)))))
                      shards))""") == str(sum(range(count)))


def test_results_that_exceed_the_server_reach_the_client(server):
    assert server.evaluate("""
        (length (parallel-map (lambda (index) (make-bytevector 100000 1))
                              (iota 2500)))""") == "2500"


def test_jobs_that_grow_after_admission_have_one_share(server, other_client):
    # Together they would keep 240 MB.
    assert server.evaluate("""
        (define parent (self))
        (define (grow)
          (send parent (self))
          (recv)
          (let ((items (make-vector 100000 0))) (send parent 'grown) (recv) items))
        (define pids (map (lambda (name) (job-submit name grow) (recv)) (iota 300)))
        (for-each (lambda (pid) (monitor pid) (send pid 'grow)) pids)
        (do ((count 0 (+ count 1))) ((= count 200) count) (recv (('down . _) #t)))""") == "200"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_job_results_and_logs_on_disk_need_no_memory(server, other_client):
    # Together they have 240 MB.
    assert server.evaluate("""
        (define (make-result name) (make-bytevector 2000000 name))
        (define (run-job name)
          (job-result (job-submit name (lambda ()
                                         (write-string (make-string 1000000))
                                         (make-result name)))))
        (for-each run-job (iota 80))
        (count (lambda (name)
                 (and (equal? (job-result name) (make-result name))
                      (= (string-length (job-log name)) 1000000)))
               (iota 80))""", timeout=500 if IS_SANITIZED else DEFAULT_TIMEOUT) == "80"
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_a_job_result_that_exceeds_the_memory_of_another_node_is_kept(alate, server):
    alate.start_node("large", "--max-memory", "2G", "--join", server.address)
    wait_until(lambda: server.evaluate("(nodes)") == "(large server)")
    assert server.evaluate("""
        (define (fill) (and (eq? (current-node) 'large) (make-bytevector 50000000 1)))
        (let loop ((name 0))
          (cond ((job-result (job-submit name fill)) => bytevector-length)
                (else (loop (+ name 1)))))""") == "50000000"


def test_job_output_is_dropped_once_the_storage_of_its_user_is_full(alate):
    assert "further output is dropped" in alate.evaluate(f"""
        {catch_limit(retain_forever("(dataset-put! index (make-vector 100000 index))"))}
        (job-result (job-submit 'writer (lambda ()
                                          (for-each write-string
                                                    (make-list 60 (make-string 99999))))))
        (let ((log (job-log 'writer))) (string-copy log (- (string-length log) 72)))""",
                                                         "--max-memory", "64M")


def test_job_results_in_memory_are_kept_until_dropped_and_later_ones_refused(alate):
    repl = alate.start_repl("--max-memory", "64M")
    kept_count = int(repl.evaluate(f"""
        (define (make-result name) (make-bytevector 1000000 name))
        (define (submit name) (job-submit name (lambda () (make-result name))))
        (define (kept? name) (equal? {catch_limit("(job-result name)")} (make-result name)))
        (define kept-count (do ((name 0 (+ name 1))) ((not (kept? (submit name))) name)))
        kept-count"""))
    assert 24 <= kept_count <= 40
    assert repl.evaluate("(count kept? (iota kept-count))") == str(kept_count)
    repl.evaluate("(for-each job-drop! (iota kept-count)) (job-result 0)")
    repl.wait_for_error("job 0 was dropped")
    wait_until(lambda: repl.evaluate("(kept? kept-count)") == "#t")


def test_refused_puts_bind_no_names(alate):
    name_count = 20_000_000 // NAME_LENGTH  # Together they would exceed the limit on names.
    assert alate.evaluate(f"""
        (define (make-name index) (cons index (make-string {NAME_LENGTH} #\\a)))
        {catch_limit(retain_forever("(dataset-put! index (make-vector 100000 index))"))}
        (do ((index 0 (+ index 1))) ((= index {name_count}))
          {catch_limit("(dataset-put! (make-name index) (make-vector 10000 index))")})
        (for-each dataset-drop! (iota 5))
        (dataset-put! (make-name {name_count - 1}) 'other)
        (dataset-ref (make-name {name_count - 1}))""", "--max-memory", "64M") == "other"


def test_daemon_is_charged_for_what_departed_clients_have_left_with_it(server, other_client):
    server.evaluate(f"""
        (call (spawn-daemon 'server (lambda ()
                                      (register! 'collector (self))
                                     {retain_forever("(recv (('call from x) (reply from #t) x))")}))
              'start)""")
    replies = [server.evaluate(f"""
        (guard (error (#t 'refused))
          (call (whereis 'collector 'server) (freeze (make-bytevector 8000000 {index})))
          (await (async collect-garbage))
          'kept)""") for index in range(12)]
    assert 2 <= replies.count("kept") <= 8
    assert other_client.evaluate("(call counter 'count)") == "10000"
