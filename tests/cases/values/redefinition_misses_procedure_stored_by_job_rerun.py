# A procedure that the rerun of a job stores in a cell follows its client's later definitions, as
# one from the first run does. The control has no rerun.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
# The first job's environment has a newer `rate` than its code. The second job has no environment.
# The third has a thunk that was sent before, which is a snapshot.
client.run_setup("""
  (define rate 0)
  (define (get-fee) 1)
  (define (get-price) (+ rate (get-fee)))
  (await (async 'a0 get-price))
  (define rate 10)
  (define-syntax make-thunk
    (syntax-rules ()
      ((_ name body)
       (lambda ()
         (let wait-for-start ()
           (unless (member 'start (datasets)) (sleep 0.05) (wait-for-start)))
         (let ((registry (box (lambda () body))))
           (register! name (self))
           (let serve-registry ()
             (recv (('call from _) (reply from registry)))
             (serve-registry)))))))
  (define (get-job-field name field) (cdr (assq field (job-status name))))
  (define (fetch-registry name)
    (let ((server (whereis name (get-job-field name 'node))))
      (if server (call server 'get) (begin (sleep 0.05) (fetch-registry name)))))
  (define serve-fee (make-thunk 'fee (get-fee)))
  (await (async 'a0 (lambda () (procedure? serve-fee))))
  (job-submit 'price (make-thunk 'price (get-price)))
  (job-submit 'constant (make-thunk 'constant (abs -1)))
  (job-submit 'fee serve-fee)""")
for name in [] if IS_CONTROL else ["price", "constant", "fee"]:
    if client.evaluate_source(f"(get-job-field '{name} 'run-count)") == "1":
        cluster.restart_node(client.evaluate_source(f"(get-job-field '{name} 'node)"))
        client.run_setup(f"(do () ((> (get-job-field '{name} 'run-count) 1)) (sleep 0.05))")
client.run_setup("""
  (dataset-put! 'start #t)
  (define registries (map fetch-registry '(price constant fee)))
  (define (get-fee) 2)
  (define (abs number) 3)
  (define (call-registries) (map (lambda (registry) ((unbox registry))) registries))""")
check_equal("the results", "((12 3 2) (12 3 2))", client.evaluate_source(
    "(list (call-registries) (await (async 'a0 call-registries)))"))
