"""Cancellation on real nodes. tests/unit/cluster/scopes has the model."""

DEFINITIONS = """
(define (get-next-node)
  (let ((rest (cdr (or (memq (current-node) (nodes)) '(#f)))))
    (car (if (null? rest) (nodes) rest))))
(define (start-worker observer) (send observer (spawn (get-next-node) (lambda () (recv)))))
(define (await-exit pid)
  (monitor pid)
  (recv (('down _ _ _) 'exited)))
"""


def test_cancellation_reaches_the_depth_of_any_ancestor(alate):
    assert alate.run_program(DEFINITIONS + """
        (define (call-nested depth thunk)
          (if (zero? depth)
              (thunk)
              (await (async (get-next-node) (lambda () (call-nested (- depth 1) thunk))))))
        (define (cancel-ancestor)
          (let* ((observer (self))
                 (task (async (lambda ()
                                (call-nested 70 (lambda () (start-worker observer)))
                                (send observer 'returned)
                                (recv))))
                 (worker (recv ((? pid? pid) pid))))
            (recv ('returned (task-cancel! task)))
            (await-exit worker)))
        (write (map (lambda (depth) (call-nested depth cancel-ancestor)) '(0 31 70)))
        """, "--nodes", "3").stdout == "(exited exited exited)"


def test_cancellation_ends_a_chain_of_short_processes(alate):
    assert alate.run_program(DEFINITIONS + """
        (define hop-count (box 0))
        (define (hop)
          (box-add! hop-count 1)
          (spawn (get-next-node) hop))
        (define task (async (lambda () (hop) (recv))))
        (do () ((> (unbox hop-count) 20)) (sleep 0.01))
        (task-cancel! task)
        (do ((count -1 (unbox hop-count))) ((begin (sleep 0.5) (= count (unbox hop-count)))))
        (write 'stopped)""", "--nodes", "3").stdout == "stopped"


def test_end_of_the_caller_kills_what_finished_tasks_have_left_but_an_error_does_not(alate):
    assert alate.run_program(DEFINITIONS + """
        (define observer (self))
        (define (start-echo)
          (spawn (get-next-node) (lambda () (do () (#f) (recv (('call from x) (reply from x)))))))
        (define (run-task index)
          (send observer (list index (self) (start-echo)))
          (when (recv) (raise 'stop)))
        (define (start-map)
          (let* ((caller (spawn (lambda () (guard (_ (#t #f)) (parallel-map run-task '(0 1 2))))))
                 (tasks (map (lambda (index) (recv (((? (lambda (i) (= i index))) . pids) pids)))
                             '(0 1 2))))
            (send (caar tasks) #f)
            (await-exit (caar tasks))
            (cons caller tasks)))
        (match (start-map)
          ((caller . tasks)
           (kill caller)
           (write (map (lambda (task) (await-exit (cadr task))) tasks))))
        (match (start-map)
          ((caller _ (raiser raiser-echo) (_ other-echo))
           (send raiser #t)
           (write (list (await-exit other-echo) (call raiser-echo 'alive)))))
        """, "--nodes", "2").stdout == "(exited exited exited)(exited alive)"
