# A `recv` that raises a limit error leaves its message in the mailbox, so a process
# that handles the error still gets the `down` of its monitor, or an acknowledged message.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

SHARE_BYTES = 64 << 20
# One of the buffers leaves less of the share than the message of 320 KB needs.
first_size = SHARE_BYTES // 2 if IS_CONTROL else SHARE_BYTES - 1000000
output = run_alate("eval", "--max-memory=128M", f"""
(define parent (self))
(define (start-sender kind)
  (if (eq? kind 'down)
      (spawn-monitor (lambda () (process-exit (make-list 20000 0))))
      (spawn (lambda () (send/ack parent (make-list 20000 0))))))
(define (is-lost? kind buffer-size)
  (start-sender kind)
  (do () ((= 1 (cdr (assq 'mailbox-length (process-info parent))))) (sleep 0.01))
  (collect-garbage)
  (guard (raised ((limit-error? raised) (collect-garbage) (recv (_ #f) (after 0.2 #t))))
    (let* ((buffer (make-bytevector buffer-size)) (message (recv)))
      (eq? buffer message))))
(filter (lambda (kind) (any (lambda (size) (is-lost? kind size)) (iota 10 {first_size} 100000)))
        '(down acknowledged))""").stdout.strip()
check_equal("the kinds of lost messages", "()", output)
