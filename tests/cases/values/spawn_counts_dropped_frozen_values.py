"""Frozen values that a program has dropped do not make `spawn` or `register!` raise.

A client with a share of 134 MB holds 112 MB while the node's collector measures it, and drops them.
"""
# case: severity=2 sanitized

from harness import check_equal, run_alate

for expression in ["(spawn list)", "(register! 'main (self))"]:
    result = run_alate("eval", "--threads=2", "--max-memory=256M", f"""
      (define batches (map (lambda (index) (freeze (make-f64vector 125000 (inexact index))))
                           (iota 112)))
      (sleep 4)
      (set! batches '())
      {expression}
      'started""")
    check_equal(f"the output after {expression}", "started", result.stdout.strip())
