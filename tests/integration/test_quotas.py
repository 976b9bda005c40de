"""A runaway client ends in a limit error or `memory-limit`, and other clients carry on."""

import resource

import pytest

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
    "job results": """(do ((index 0 (+ index 1))) (#f)
                        (job-result (job-submit index (lambda () (make-bytevector 500000 1)))))""",
    "running jobs": """(do ((index 0 (+ index 1)) (parent (self))) (#f)
                         (job-submit index (lambda ()
                                             (let ((items (make-vector 100000 0)))
                                               (send parent 'started)
                                               (recv)
                                               items)))
                         (recv))""",
    "bignum": "(let loop ((number 3)) (loop (* number number)))",
}

START_COUNTER = """
(define counter
  (spawn 'server (lambda ()
                   (register! 'counter (self))
                   (let ((items (iota 10000)))
                     (let loop ()
                       (recv (('call from _) (reply from (length items))))
                       (loop))))))
(call counter 'count)
"""
IS_LIMIT = "(lambda (reason) (or (eq? reason 'memory-limit) (limit-error? reason) reason))"


@pytest.fixture
def server(alate):
    return alate.start_node("server", "--max-memory", "64M")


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
    assert other_client.evaluate("(call counter 'count)") == "10000"


def test_remote_flood_raises_in_the_sender(server, other_client):
    assert server.evaluate("""
        (guard (error ((limit-error? error) 'limited))
          (let ((target (whereis 'counter 'server)))
            (let loop () (send target (iota 100)) (loop))))""") == "limited"
    assert other_client.evaluate("(call counter 'count)") == "10000"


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
    task = f"(await (async (lambda () {open_all_files})))"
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


def test_full_node_refuses_a_dataset_until_one_is_dropped(server, other_client):
    repl = server.start_repl()
    repl.evaluate("(define (put-shard! index) (dataset-put! index (make-vector 500000 index)))")
    stored_count = int(repl.evaluate("""
        (find (lambda (index) (guard (error ((limit-error? error) #t)) (put-shard! index) #f))
              (iota 40))"""))
    assert 4 <= stored_count <= 16
    repl.evaluate(f"(for-each dataset-drop! '(0 1 2)) (put-shard! {stored_count})")
    assert repl.evaluate(f"(with-dataset {stored_count} vector-length)") == "500000"
    assert other_client.evaluate("(call counter 'count)") == "10000"
