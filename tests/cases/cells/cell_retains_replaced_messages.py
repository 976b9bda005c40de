# A shared box holds a short history and the latest prices, which its writer has received in a
# message. Replaced prices are freed although each content shares the history with the previous one.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--max-memory=256M", f"""
  (define state (box (vector '() #f)))
  {"" if IS_CONTROL else "(await (async (lambda () (vector? (unbox state)))))"}
  (do ((tick 0 (+ tick 1))) ((= tick 300) (length (vector-ref (unbox state) 0)))
    (when (zero? (modulo tick 20)) (collect-garbage))
    (send (self) (make-f64vector 200000 (inexact tick)))
    (set-box! state (vector (cons (list tick "tick") (vector-ref (unbox state) 0)) (recv))))""")
check_equal("history length", "300", result.stdout.strip().splitlines()[0])
