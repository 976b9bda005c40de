"""`time` and `profile` measure the caller's work on every node."""

import re

import pytest

PROGRAM = """(define (spin seconds)
  (let ((end (+ (cdr (assq 'cpu-seconds (node-stats))) seconds)))
    (do () ((> (cdr (assq 'cpu-seconds (node-stats))) end)) (count-symbols))))
(define (count-symbols)
  (do ((index 0 (+ index 1))) ((= index 20000))
    (string->symbol (number->string (modulo index 10)))))
(define (spin-everywhere)
  (for-each await (map (lambda (node) (async node (lambda () (spin 0.1)))) (nodes))))
"""


def get_cpu_milliseconds(report):
    return float(re.search(r"([0-9.]+) ms of CPU", report)[1])


def count_setting_waits(report):
    return sum(map(int, re.findall(r"(\d+)x +the variable rate", report)))


def test_time_reports_the_cpu_time_of_all_nodes(cluster):
    result = cluster.run_program(
        PROGRAM + "(write (call-with-values (lambda () "
        "(time (begin (spin-everywhere) (values 1 2)))) list))")
    assert result.stdout == "(1 2)"
    assert "of CPU on 4 nodes" in result.stderr
    assert get_cpu_milliseconds(result.stderr) > 120


def test_time_counts_the_nodes_that_did_not_report(cluster):
    repl = cluster.start_repl()
    repl.send_input("(time (begin (monitor (spawn 'n2 (lambda () (recv)))) (display 1) (newline)"
                    " (flush-output-port) (recv)))")
    repl.read_line()
    cluster.kill_node("n2")
    repl.wait_for_error("1 node did not report")


def test_profile_reports_procedures_lines_and_waits(cluster):
    report = cluster.run_program(PROGRAM + """
        (define total 0)
        (dataset-put! 'curve 1)
        (profile (begin (spin-everywhere)
                        (parallel-map (lambda (_) (set! total (+ total (dataset-ref 'curve))))
                                      (iota 7))))""").stderr
    assert re.search(r"CPU time by procedure\n.*% +count-symbols at ", report)
    assert re.search(r"CPU time by line\n.*% +count-symbols at .*:[56]\n", report)
    assert re.search(r" 7x +the variable total", report)
    assert "the dataset curve" in report
    assert re.search(r"stayed scalar.*\n.*% +count-symbols at .*: it \w+", report)


def test_profile_reports_the_wait_for_large_code_once(cluster):
    report = cluster.run_program("""
        (define get-rate (eval `(lambda () (vector-ref ',(list->vector (iota 200000)) 7))
                               (interaction-environment)))
        (profile (await (async (car (nodes)) get-rate)))
        (display "second run" (current-error-port))
        (profile (await (async (car (nodes)) (lambda () 7))))""").stderr
    large_report, small_report = report.split("second run")
    assert re.search(r" \d+x +transfers of code and data", large_report)
    assert "transfers" not in small_report


# 200 tasks read the setting five times each.
@pytest.mark.parametrize("speculation_mode, expected_counts",
                         [("off", [1000]), ("on", range(200, 1000))])
def test_the_reads_of_a_setting_by_each_task_are_a_wait(alate, speculation_mode, expected_counts):
    alate.environment["ALATE_SPECULATION"] = speculation_mode
    result = alate.start_cluster(3).run_program("""
        (define rate 0)
        (set! rate 2)
        (define task-count (box 0))
        (define (sum-rates count)
          (box-add! task-count 1)  ; After an effect, no hedge repeats the reads.
          (fold + 0 (map (lambda (_) rate) (iota count))))
        (define (sum-nested count) (parallel-sum sum-rates (list count count)))
        (display (profile (parallel-sum sum-nested (make-list 100 5))))""")
    assert result.stdout == "2000"
    assert count_setting_waits(result.stderr) in expected_counts


def test_a_read_after_a_known_dataset_is_a_wait(cluster):
    result = cluster.run_program("""
        (define rate 0)
        (set! rate 2)
        (dataset-put! 'curve 3)
        (define task-count (box 0))
        (define (compute-price _)
          (box-add! task-count 1)  ; After an effect, no hedge repeats the read.
          (let ((curve (dataset-ref 'curve))) (* curve rate)))
        (parallel-sum compute-price (iota 200))
        (display (profile (parallel-sum compute-price (iota 200))))""")
    assert result.stdout == "1200"
    assert count_setting_waits(result.stderr) == 200
