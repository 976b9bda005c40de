# `call` returns or raises by its timeout, also while the receiver's mailbox is full.
# case: severity=2
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("eval", "--max-memory=256M", f"""
(define server (spawn (lambda () (let loop () (sleep 3) (recv) (loop)))))
(spawn (lambda ()
         (do ((index 0 (+ index 1))) ((= index {2 if IS_CONTROL else 1000}))
           (send server (freeze (make-vector 500000 index)))
           (sleep 0.02))))
(sleep 2)
(define (measure-call-seconds)
  (let ((start-time (current-second)))
    (guard (raised ((error-object? raised) #f)) (call server 'status 0.05))
    (- (current-second) start-time)))
(do ((call-count 0 (+ call-count 1)) (max-seconds 0 (max max-seconds (measure-call-seconds))))
    ((or (= call-count 60) (> max-seconds 1)) max-seconds))""").stdout
check_condition(float(output.split()[-1]) <= 1, "calls with a timeout of 0.05 s take at most 1 s",
                output.strip())
