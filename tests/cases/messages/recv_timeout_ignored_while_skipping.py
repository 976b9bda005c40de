# `recv` with `after` waits at most that long, also while messages that match no clause keep
# arriving. Messages that arrive after the timeout do not extend the wait.
# case: severity=2
from harness import IS_CONTROL, check_condition, run_alate

TIMEOUT = 0.1
MAX_SECONDS = 1.5

# The feed lasts about 3 s, and the guard takes about twice the interval between two ticks.
result = run_alate("eval", "--threads=2", f"""
  (define parent (self))
  (define (breaches-limit? price)
    (let ((end-time (+ (current-second) 0.004)))
      (let loop () (and (< (current-second) end-time) (loop)))))
  (spawn (lambda ()
           (do ((price 0 (+ price 1))) ((= price {10 if IS_CONTROL else 1200}))
             (send parent (list 'tick price))
             (sleep 0.002))))
  (let ((start-time (current-second)))
    (recv (('tick price) (where (breaches-limit? price)) 'breach)
          (after {TIMEOUT} (- (current-second) start-time))))""")
check_condition(float(result.stdout.split()[-1]) < MAX_SECONDS,
                f"a timeout after about {TIMEOUT} s", f"{result.stdout.strip()} s")
