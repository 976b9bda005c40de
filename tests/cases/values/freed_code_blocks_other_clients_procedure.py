# A `define` in one client does not affect a procedure that another client stored, although both
# have loaded the same file. In the control, the first client does not load it.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, write_file

path = write_file("publish.scm", """
(await (async 'b0 (lambda () (set-box! model (lambda (price) (+ price rate))))))""")
cluster = Cluster()
alice = cluster.connect_client()
bob = cluster.connect_client(user="bob")
alice.run_setup("""(define rate 1)
  (define (serve-box cell) (recv (('call from _) (reply from cell))) (serve-box cell))
  (define model
    (call (spawn-daemon 'a0 (lambda () (register! 'models (self)) (serve-box (box #f)))) 'get))""")
bob.run_setup("(define rate 1) (define model (call (whereis 'models 'a0) 'get))")
if not IS_CONTROL:
    alice.run_setup(f'(load "{path}")')
alice.run_setup("(parallel-map (lambda (price) (* price rate)) '(1 2)) (set-box! model #f)")
numbers = " ".join(map(str, range(3000)))
for _ in range(12):
    alice.evaluate_source("(length (iota 3000000))" + f"(length '({numbers}))\n" * 20)
    time.sleep(0.7)
bob.run_setup(f'(load "{path}")')
alice.run_setup("(define rate 2)")
check_equal("the result", "11", alice.evaluate_source("(capture-error ((unbox model) 10))"))
