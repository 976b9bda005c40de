"""Heavy work on healthy nodes fires no monitor."""

import pytest

from harness import IS_SANITIZED

# A sanitizer multiplies the memory use and the run time.
SIZE_DIVISOR = 16 if IS_SANITIZED else 1

START_WATCHERS = """
(define (watch-peers)
  (recv (('call from peers) (for-each monitor peers) (reply from #t)))
  (recv (('call from 'get-report) (reply from (recv (report report) (after 0 'none)))))
  (recv ('stop #t)))
(define watchers (map (lambda (node) (spawn node watch-peers)) (cons (current-node) (nodes))))
(for-each (lambda (watcher) (call watcher watchers)) watchers)
"""

LOADS = {
    "saturated-cpus": """
        (define (spin-until time) (or (> (current-second) time) (spin-until time)))
        (define (saturate-node)
          (let ((deadline (+ (current-second) 6)))
            (do ((index 0 (+ index 1))) ((= index 2000)) (spawn (lambda () (spin-until deadline))))
            (spin-until deadline)))
        (every await (map (lambda (node) (async node saturate-node)) (nodes)))""",
    "1-gb-collection": f"""
        (define pair-count {2**30 // 16 // SIZE_DIVISOR})
        (await (async 'a0 (lambda ()
                            (let ((pairs (iota pair-count))
                                  (deadline (+ (current-second) 5)))
                              (do () ((> (current-second) deadline)) (collect-garbage))
                              (= (length pairs) pair-count)))))""",
    "bulk-transfer": f"""
        (define (transfer-value make-value get-size)
          (await (async 'a0 (lambda ()
                              (let ((value (make-value)))
                                (= (get-size value)
                                   (await (async 'b0 (lambda () (get-size value))))))))))
        (and (transfer-value (lambda () (make-bytevector {500_000_000 // SIZE_DIVISOR} 7))
                             bytevector-length)
             (transfer-value (lambda () (iota {10_000_000 // SIZE_DIVISOR})) length))""",
    "100000-monitors": f"""
        (define (monitor-processes)
          (let ((pids (list-tabulate {100_000 // SIZE_DIVISOR}
                                     (lambda (index) (spawn 'b0 (lambda () (recv)))))))
            (for-each monitor pids)
            (sleep 4)
            (for-each (lambda (pid) (send pid 'stop)) pids)
            (every (lambda (pid) (recv (('down _ _ reason) (eq? reason 'normal)))) pids)))
        (await (async 'a0 monitor-processes))""",
}


@pytest.mark.parametrize("load", LOADS)
def test_load_causes_no_node_down(alate, load):
    cluster = alate.start_cluster(1, "--max-memory", "6G", machine_count=2, thread_count=1)
    assert cluster.evaluate(f"""
        {START_WATCHERS}
        (let ((result (let () {LOADS[load]})))
          (cons result (map (lambda (watcher) (call watcher 'get-report)) watchers)))
        """, timeout=400) == "(#t none none none)"
