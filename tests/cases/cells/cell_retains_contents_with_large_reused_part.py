# The replaced prices in a shared box are freed although each new content shares a history of
# 8 KB curves with the previous one. In the control, a curve has 80 bytes.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--max-memory=256M", f"""
  (define state (box (cons '() #f)))
  (await (async (lambda () (pair? (unbox state)))))
  (do ((tick 0 (+ tick 1))) ((= tick 600) (length (car (unbox state))))
    (when (zero? (modulo tick 50)) (collect-garbage))
    (box-update! state (lambda (old)
                         (cons (cons (make-f64vector {10 if IS_CONTROL else 1000} 1.0) (car old))
                               (make-f64vector 100000 1.0)))))""")
check_equal("history length", "600", result.stdout.strip().splitlines()[0])
