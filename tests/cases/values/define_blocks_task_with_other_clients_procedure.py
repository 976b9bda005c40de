# A `define` in one client does not make its task raise for a procedure that another client stored,
# although both had a variable of that name and value. In the control, the values differ.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
alice = cluster.connect_client()
bob = cluster.connect_client(user="bob")
alice.run_setup("""(define rate 1)
  (define server
    (spawn-daemon 'a0
      (lambda ()
        (register! 'models (self))
        (let ((cell (box #f)))
          (let loop ()
            (recv (('call from 'get) (reply from cell)))
            (loop))))))
  (define model (call server 'get))""")
bob_rate = 5 if IS_CONTROL else 1
bob.run_setup(f"""(define rate {bob_rate})
  (set-box! (call (whereis 'models 'a0) 'get) (lambda (price) (+ price rate)))""")
alice.run_setup("(parallel-map (lambda (price) (* price rate)) '(1 2))")
alice.run_setup("(define rate 2)")
check_equal("the result of the task", str(10 + bob_rate),
            alice.evaluate_source("(await (async (lambda () ((unbox model) 10))))"))
