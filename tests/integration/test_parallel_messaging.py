"""Message order on nodes with several workers, whose outboxes and inboxes run in parallel."""

import pytest

CHECKED_STREAMS = """
(define message-count 400)
(define (get-node index) (list-ref (nodes) (modulo index (length (nodes)))))
(define (receive-sequence expected)
  (define (accept-index index)
    (unless (= index expected) (error "wrong order" index expected))
    (receive-sequence (+ expected 1)))
  (recv (('call from 'count) (reply from expected))
        (('call from index) (reply from #t) (accept-index index))
        ((index . _) (accept-index index))))
;; A sleep or a call lets the sender continue on another worker.
(define (send-index receiver index choice)
  (case choice
    ((0) (call receiver index))
    ((1) (send/ack receiver (list index)))
    ((2) (send receiver (cons index (make-bytevector 5000))))
    ((3) (send receiver (cons index (lambda () index))))
    ((4 5 6) (send receiver (list index)) (sleep 0.0001))
    (else (send receiver (list index)))))
(define (run-stream seed)
  (let ((receiver (spawn-link (get-node (+ seed 1)) (lambda () (receive-sequence 0)))))
    (do ((index 0 (+ index 1))) ((= index message-count))
      (send-index receiver index (modulo (+ index seed) (+ 8 seed)))
      (when (and migrates? (zero? (modulo (+ index seed) 150)))
        (spawn (lambda ()
                 (guard (raised (#t #f)) (migrate! receiver (get-node (+ index seed seed))))))))
    (call receiver 'count)))
(define parent (self))
(for-each (lambda (seed) (spawn-link (get-node seed) (lambda () (send parent (run-stream seed)))))
          (iota 100))
(apply + (map (lambda (_) (recv)) (iota 100)))"""


def evaluate_on_parallel_nodes(alate, source):
    return alate.run_command("eval", "--nodes", 3, "--threads", 4, source).stdout.strip()


@pytest.mark.parametrize("migrates", ["#f", "#t"])
def test_every_kind_of_send_keeps_its_order(alate, migrates):
    source = f"(define migrates? {migrates}) {CHECKED_STREAMS}"
    assert evaluate_on_parallel_nodes(alate, source) == "40000"


def test_last_message_precedes_the_report_of_its_senders_exit(alate):
    assert evaluate_on_parallel_nodes(alate, """
        (define (message-first? _)
          (let ((parent (self)))
            (monitor (spawn 'n1 (lambda () (send parent 'result))))
            (let* ((first (recv)) (second (recv))) (eq? first 'result))))
        (define (start-task _) (async 'n0 (lambda () (count message-first? (iota 200)))))
        (apply + (map await (map start-task (iota 20))))""") == "4000"


def test_message_is_sent_while_its_sender_computes(alate):
    assert evaluate_on_parallel_nodes(alate, """
        (define parent (self))
        (spawn 'n1 (lambda () (send parent 1) (send parent 2) (let loop () (loop))))
        (+ (recv) (recv))""") == "3"
