# A `define` in one client does not affect a procedure that another client stored, although the
# first once ran a map of the same `eval` lambda. In the control, that map has another lambda.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
alice = cluster.connect_client()
bob = cluster.connect_client(user="bob")
alice.run_setup("""(define rate 1)
  (define (serve-box cell) (recv (('call from _) (reply from cell))) (serve-box cell))
  (define model
    (call (spawn-daemon 'a0 (lambda () (register! 'models (self)) (serve-box (box #f)))) 'get))""")
bob.run_setup("(define rate 5) (define model (call (whereis 'models 'a0) 'get))")
operator = "-" if IS_CONTROL else "+"
alice.run_setup(f"(parallel-map (eval '(lambda (price) ({operator} price rate))) '(1 2))")
numbers = " ".join(map(str, range(3000)))
for _ in range(8):
    alice.evaluate_source(f"(length '({numbers}))\n" * 20 + "(collect-garbage)")
    time.sleep(0.7)
bob.run_setup("(set-box! model (eval '(lambda (price) (+ price rate))))")
check_equal("the first result", "15", alice.evaluate_source("((unbox model) 10)"))
alice.run_setup("(define rate 2)")
check_equal("the result", "15", alice.evaluate_source("(capture-error ((unbox model) 10))"))
