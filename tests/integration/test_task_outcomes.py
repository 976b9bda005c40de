"""The output and errors of tasks agree with what ran."""

import re

import pytest

REPORTING_TASK = """
(define (report-node index)
  (display (format "begin ~a ~a~%" index (current-node)))
  (sleep (if (eq? (current-node) 'n0) 0.4 0.01))
  (display (format "end ~a ~a~%" index (current-node)))
  (list 'result index (current-node)))
(define (report-parent-node index)
  (let ((node (current-node)))
    (define (report word)
      (await (async (lambda () (display (format "~a ~a ~a~%" word index node))))))
    (report 'begin)
    (sleep (if (eq? node 'n0) 0.4 0.01))
    (report 'end)
    (list 'result index node)))
"""


@pytest.mark.parametrize("procedure", ["report-node", "report-parent-node"])
def test_output_comes_from_the_attempt_whose_result_is_returned(cluster, procedure):
    output = cluster.evaluate(f"{REPORTING_TASK} (parallel-map {procedure} (iota 6))")
    for index in range(6):
        events = re.findall(rf"(\w+) {index} (n\d)", output)
        assert events == [(word, events[0][1]) for word in ("begin", "end", "result")], output


def test_a_drain_lets_a_task_with_output_finish(cluster):
    repl = cluster.start_repl()
    repl.send_input("""(await (async (lambda ()
        (write-string (format "~a~%" (current-node))) (sleep 3) (current-node))))""")
    node = repl.read_line()
    cluster.run_client("drain", node)
    assert repl.read_line() == node


def test_a_task_error_is_not_applied_only_if_no_task_had_an_effect(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define lost-cell (await (async 'n2 (lambda () (box 0)))))
        (define total (box 0))
        (define (add-one) (box-add! total 1))
        (define (fail-late) (sleep 0.2) (unbox lost-cell))
        (define (get-outcome . thunks)
          (guard (raised ((node-down-error? raised) (error-outcome raised)))
            (parallel-map (lambda (thunk) (thunk)) thunks)))""")
    cluster.kill_node("n2")
    repl.evaluate("(monitor-node 'n2) (recv) (sleep 1)")
    assert repl.evaluate("(get-outcome list fail-late)") == "not-applied"
    wait_for_effect = "(do () ((positive? (unbox total))) (sleep 0.01))"
    for thunks in (f"add-one (lambda () {wait_for_effect} (fail-late))",
                   "(lambda () (add-one) (fail-late))",
                   "(lambda () (await (async add-one)) (fail-late))",
                   "(lambda () (dataset-put! 'first 1) (fail-late))",
                   "(lambda () (await (async (lambda () (dataset-put! 'second 1)))) (fail-late))"):
        assert repl.evaluate(f"(get-outcome {thunks})") == "unknown"
    assert repl.evaluate("""
        (guard (raised ((node-down-error? raised) (error-outcome raised)))
          (job-result (job-submit 'job (lambda () (dataset-put! 'third 1) (fail-late)))))
        """) == "unknown"
