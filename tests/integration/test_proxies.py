"""Proxies of cells and ports while nodes fail, and the release of exports."""

import signal
import time

from harness import pause_process, wait_until

# Each process adds 1 until it fails or is told to stop, and checks that its reads and additions
# agree with real time. It reports the results of its additions and the outcome of its failure.
START_ADDERS = """
(define cell (await (async 'n0 (lambda () (box 0)))))
(define (run-adder client)
  (let loop ((results '()))
    (let ((result (guard (raised ((node-down-error? raised) (error-outcome raised)))
                    (let ((seen (unbox cell)))
                      (when (and (pair? results) (< seen (car results))) (error "stale read"))
                      (let ((sum (box-add! cell 1)))
                        (if (> sum seen) sum (error "addition before an earlier read")))))))
      (if (symbol? result)
          (send client (cons result results))
          (recv ('stop (send client (cons* 'stopped result results)))
                (after 0.001 (loop (cons result results))))))))
(define adders
  (let ((client (self)))
    (map (lambda (index) (spawn-link (if (even? index) 'n1 'n2) (lambda () (run-adder client))))
         (iota 200))))
(let wait () (when (< (unbox cell) 2000) (wait)))
"""

COLLECT_REPORTS = """
(for-each (lambda (adder) (send adder 'stop)) adders)
(define reports (map (lambda (adder) (recv)) adders))
(define results (sort (append-map cdr reports) <))
(define (count-outcome outcome) (count (lambda (report) (eq? (car report) outcome)) reports))
(define (possible-total? total) (<= 0 (- total (length results)) (count-outcome 'unknown)))
"""


def check_history(repl):
    """No position is given twice, and only additions with an unknown outcome leave gaps."""
    assert repl.evaluate("(apply < results)") == "#t"
    assert repl.evaluate("(possible-total? (last results))") == "#t"


def test_a_short_pause_of_the_home_loses_no_addition(cluster):
    repl = cluster.start_repl()
    repl.evaluate(START_ADDERS)
    cluster.pause_node("n0")
    time.sleep(0.5)
    cluster.resume_node("n0")
    repl.evaluate(COLLECT_REPORTS)
    assert repl.evaluate("(count-outcome 'stopped)") == "200"
    assert repl.evaluate("(equal? results (iota (unbox cell) 1))") == "#t"


def test_a_long_pause_raises_and_the_proxy_works_afterwards(cluster):
    repl = cluster.start_repl()
    repl.evaluate(START_ADDERS)
    cluster.pause_node("n0")
    time.sleep(0.5)
    repl.evaluate(COLLECT_REPORTS)
    assert repl.evaluate("(+ (count-outcome 'unknown) (count-outcome 'not-applied))") == "200"
    cluster.resume_node("n0")
    check_history(repl)
    wait_until(lambda: repl.evaluate("(unbox cell)"))
    assert repl.evaluate("(possible-total? (unbox cell))") == "#t"


def test_a_restarted_home_does_not_revive_the_cell(cluster):
    repl = cluster.start_repl()
    repl.evaluate(START_ADDERS)
    cluster.kill_node("n0")
    cluster.restart_node("n0")
    repl.evaluate(COLLECT_REPORTS)
    check_history(repl)
    assert repl.evaluate("(guard (e ((node-down-error? e) (error-node e))) (unbox cell))") == "n0"


def test_killing_an_update_releases_the_cell(cluster):
    assert cluster.evaluate("""
        (define cell (box 1))
        (define client (self))
        (define updater
          (spawn (lambda () (box-update! cell (lambda (content)
                                                (send client 'started)
                                                (let loop () (loop)))))))
        (recv)
        (define adder (async 'n0 (lambda () (box-add! cell 1))))
        (sleep 0.1)
        (kill updater)
        (await adder)""") == "2"


def test_a_remote_update_ends_with_the_node_of_its_caller(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define cell (await (async 'n0 (lambda () (box 1)))))
        (define client (self))
        (spawn 'n1 (lambda () (box-update! cell (lambda (content)
                                                  (send client 'started)
                                                  (let loop () (loop))))))
        (recv)""")
    cluster.kill_node("n1")
    assert repl.evaluate("(box-add! cell 1)") == "2"


def test_exports_are_released_after_the_last_holder(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (count-exports) (cdr (assq 'exported-objects (node-stats 'n0))))
        (define (hold cells)
          (recv (('call from 'sum) (reply from (apply + (map unbox cells))) (hold cells))
                (('call from cells) (reply from #t) (hold cells))))
        (define holder (spawn 'n2 (lambda () (hold '()))))
        (define (make-cells) (map box (iota 100)))
        (await (async 'n1 (lambda () (call holder (await (async 'n0 make-cells))))))""")
    collect_everywhere = "(for-each (lambda (node) (await (async node collect-garbage))) (nodes))"
    for _ in range(3):
        repl.evaluate(collect_everywhere)
    assert repl.evaluate("(list (count-exports) (call holder 'sum))") == "(100 4950)"
    repl.evaluate("(call holder '())")
    wait_until(lambda: repl.evaluate("(count-exports)") == "0")


def test_a_remote_read_loop_shares_few_requests(cluster):
    result = cluster.run_program("""
        (define rate 0)
        (set! rate 2)
        (display (parallel-map (lambda (count) (fold + 0 (map (lambda (x) rate) (iota count))))
                               '(500 600 700)))
        (display (< (cdr (assq 'proxy-requests-served (node-stats))) 200))""")
    assert result.stdout == "(1000 1200 1400)#t"
    assert result.stderr == ""


def test_a_task_that_only_reads_a_cell_learns_that_its_home_has_failed(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define is-done (await (async 'n1 (lambda () (box #f)))))
        (define client (self))
        (define (wait-until-done)
          (send client (unbox is-done))
          (guard (raised ((node-down-error? raised) (error-node raised)))
            (let spin () (unless (unbox is-done) (spin)))))
        (define reader (async 'n2 wait-until-done))
        (recv)""")
    cluster.kill_node("n1")
    assert repl.evaluate("(await reader)") == "n1"


def test_console_output_is_buffered_while_the_client_is_paused(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (write-lines)
          (recv (('call from count)
                 (do ((index 0 (+ index 1))) ((= index count)) (write index) (newline))
                 (write-string (make-string 5000000 #\\x))
                 (reply from 'done))))
        (define writer (spawn 'n1 (lambda () (register! 'writer (self)) (write-lines))))
        (let wait () (unless (whereis 'writer 'n1) (wait)))""")
    pause_process(repl.process)
    assert cluster.evaluate("(call (whereis 'writer 'n1) 100)") == "done"
    repl.process.send_signal(signal.SIGCONT)
    assert [repl.read_line() for _ in range(100)] == list(map(str, range(100)))
    repl.wait_for_error("n1 dropped 5000000 bytes")
