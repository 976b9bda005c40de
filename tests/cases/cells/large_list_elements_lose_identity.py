# A cell holds 20 vectors of 8 KB. Each step conses one, and a remote `box-update!` deletes the
# oldest by `eq?`. The control's vectors are small.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

result = run_alate("eval", "--nodes=1", f"""
  (define rows (await (async 'n0 (lambda () (box '())))))
  (define (add-row! id)
    (box-update! rows (lambda (old) (cons (make-vector {1 if IS_CONTROL else 1000} id) old))))
  (for-each add-row! (iota 20))
  (do ((step 0 (+ step 1))) ((or (= step 1200) (> (length (unbox rows)) 20))
                             (length (unbox rows)))
    (add-row! step)
    (let ((oldest (last (unbox rows))))
      (box-update! rows (lambda (old) (delete oldest old eq?)))))""")
check_equal("row count", "20", result.stdout.strip().splitlines()[0])
