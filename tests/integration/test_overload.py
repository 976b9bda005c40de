"""More work than a cluster can hold at once is throttled and finishes, and others carry on."""

import pytest

from harness import IS_SANITIZED

SIZE_DIVISOR = 10 if IS_SANITIZED else 1
WAITER_COUNT = 3000 // SIZE_DIVISOR

DEFINITIONS = f"""
(define (sum-tasks count proc) (fold + 0 (parallel-map proc (iota count))))
(define (count-leaves widths run-leaf)
  (if (null? widths)
      (begin (run-leaf) 1)
      (sum-tasks (car widths) (lambda (_) (count-leaves (cdr widths) run-leaf)))))
(define (count-async-leaves depth)
  (define (start-half) (async (lambda () (count-async-leaves (- depth 1)))))
  (if (= depth 0) 1 (fold + 0 (map await (list (start-half) (start-half))))))
(define barrier
  (spawn (lambda ()
           (for-each (lambda (from) (reply from 1))
                     (list-tabulate {WAITER_COUNT} (lambda (_) (recv (('call from _) from))))))))
(define (wait-at-barrier . _) (call barrier 'wait))
"""

WORKLOADS = {
    "nested map": (f"(count-leaves '({300 // SIZE_DIVISOR} 1000) list)", 300_000 // SIZE_DIVISOR),
    "deeply nested map": (f"(count-leaves '({20 // SIZE_DIVISOR} 10 10 10 10) list)",
                          200_000 // SIZE_DIVISOR),
    "nested dataset map": (f"""
        (dataset-put! 'one 1 '(b0))
        (sum-tasks {200 // SIZE_DIVISOR}
                   (lambda (_) (fold + 0 (dataset-map values (make-list 1000 'one)))))""",
                           200_000 // SIZE_DIVISOR),
    "recursive async": (f"(count-async-leaves {16 - SIZE_DIVISOR // 2})",
                        2 ** (16 - SIZE_DIVISOR // 2)),
    "async loop": (f"""
        (fold + 0 (map await (list-tabulate {50_000 // SIZE_DIVISOR}
                                            (lambda (_) (async (lambda () (cadr (iota 20000))))))))
        """, 50_000 // SIZE_DIVISOR),
    "sleeping tasks with large heaps": ("""
        (sum-tasks 2000 (lambda (_) (let ((items (make-vector 10000 1)))
                                      (sleep 0.1)
                                      (vector-ref items 0))))""", 2000),
    "barrier": (f"(sum-tasks {WAITER_COUNT} wait-at-barrier)", WAITER_COUNT),
    "nested barrier": (f"(count-leaves '({WAITER_COUNT // 30} 30) wait-at-barrier)", WAITER_COUNT),
    "async barrier": (f"(fold + 0 (map await (map async (make-list {WAITER_COUNT} "
                      "wait-at-barrier))))", WAITER_COUNT),
    "parents that poll with nested maps": ("""
        (let ((is-done (box #f)))
          (sum-tasks 40 (lambda (index)
                          (when (= index 39) (set-box! is-done #t))
                          (do () ((unbox is-done) 1) (count-leaves '(300) list)))))""", 40),
}


@pytest.mark.parametrize("name", WORKLOADS)
def test_workload_finishes_on_small_nodes(alate, name):
    source, expected_count = WORKLOADS[name]
    cluster = alate.start_cluster(1, "--max-memory", "64M", machine_count=2)
    other_client = cluster.start_repl()
    other_client.evaluate("""
        (define worker (spawn 'a0 (lambda ()
                                    (spawn-link 'b0 (lambda () (recv)))
                                    (recv (('call from _) (reply from 'alive))))))""")
    assert cluster.evaluate(f"{DEFINITIONS} {source}", timeout=400) == str(expected_count)
    assert other_client.evaluate("(call worker 'ping)") == "alive"
