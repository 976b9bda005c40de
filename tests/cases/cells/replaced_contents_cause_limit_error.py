"""Replacing the content of a remote box needs no memory for the replaced contents.

The control sleeps after each store.
"""
# case: severity=2

from harness import IS_CONTROL, check_equal, run_alate

SOURCE = f"""
(define latest (await (async 'n0 (lambda () (box 0)))))
(do ((index 0 (+ index 1))) ((= index 100))
  (set-box! latest (make-vector 1000000 index))
  {"(sleep 0.25)" if IS_CONTROL else ""})
(vector-ref (unbox latest) 0)
"""

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=300M", SOURCE)
check_equal("output", "99", result.stdout.strip())
