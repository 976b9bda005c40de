"""A remote box-update! that its home has no memory for raises a limit error, not a symbol.

The control omits the runaway processes at the home.
"""
# case: severity=3

from harness import IS_CONTROL, check_equal, run_alate

RUNAWAY_SOURCE = """
(define (allocate-forever) (let loop ((rows '())) (loop (cons (make-vector 1000 0) rows))))
(spawn (lambda () (let loop () (spawn-monitor 'n0 allocate-forever) (recv) (loop))))
"""
SOURCE = f"""
(define total (await (async 'n0 (lambda () (box 0)))))
{"" if IS_CONTROL else RUNAWAY_SOURCE}
(do ((deadline (+ (current-second) 6))) ((> (current-second) deadline) 'done)
  (guard (raised ((limit-error? raised) #f))
    (box-update! total (lambda (old) (+ old 1))))
  ;; Unlike a plain addition, this update needs a process at the home.
  (guard (raised ((limit-error? raised) #f))
    (box-update! total (lambda (old) (+ (abs old) 1)))))
"""

result = run_alate("eval", "--nodes=1", "--threads=2", "--max-memory=300M", SOURCE)
check_equal("output", "done", result.stdout.strip())
