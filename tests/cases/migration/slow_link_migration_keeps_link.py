# Two linked processes migrate. One migration takes over 6 s on a slow network; both must succeed,
# and the link must stay intact. The control does not limit the bandwidth.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls state)
    (recv (('call from 'state)
           (reply from (list (vector? state) (current-node)))
           (serve-calls state))
          (('call from thunk) (reply from (thunk)) (serve-calls state))))
  (define large (spawn 'a0 (lambda () (serve-calls (make-vector 2000000 1000000000000)))))
  (define small (spawn 'b0 (lambda () (link large) (serve-calls #()))))
  (define (get-states) (map (lambda (pid) (capture-error (call pid 'state))) (list large small)))
  (get-states)""")
if not IS_CONTROL:
    cluster.limit_bandwidth("a", 16)
client.run_setup("""
  (define migration (async (current-node) (lambda () (migrate! large 'c0) 'moved)))
  (sleep 0.5)
  (call small (lambda () (migrate! 'b1) (send large 'moved) #t))""")
check_equal("the outcome", "moved", client.evaluate_source("(capture-error (await migration))"))
check_equal("the states", "((#t c0) (#t b1))", client.evaluate_source("(sleep 4) (get-states)"))
