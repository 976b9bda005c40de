# A shared box holds a short history and the latest prices. Replaced prices are unreachable, so they
# are freed although each new content shares the history list with the previous one.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", "--max-memory=256M", f"""
  (define-record-type book (make-book history prices) book?
    (history book-history) (prices book-prices))
  (define state (box (make-book '() #f)))
  {"" if IS_CONTROL else "(await (async (lambda () (book? (unbox state)))))"}
  (do ((tick 0 (+ tick 1))) ((= tick 600) (length (book-history (unbox state))))
    (when (zero? (modulo tick 50)) (collect-garbage))
    (box-update! state (lambda (old)
                         (make-book (cons tick (book-history old))
                                    (make-f64vector 100000 1.0)))))""")
check_equal("history length", "600", result.stdout.strip().splitlines()[0])
