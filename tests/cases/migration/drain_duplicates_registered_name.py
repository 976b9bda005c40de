# A drain moves a registered name, so it ends on exactly one node, also if its process migrates
# to the draining node while the name moves.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define (start-service name node)
    (call (spawn-daemon 'a0 (lambda ()
                              (register! name (self))
                              (migrate! node)
                              (recv (('call from _) (reply from #t)))
                              (do () ((whereis name)) (sleep 0.005))
                              {"" if IS_CONTROL else "(capture-error (migrate! 'a0))"}
                              (recv)))
          'start))
  (start-service 'prices 'b0)
  (start-service 'positions 'c0)""")
cluster.drain_node("a0")
time.sleep(1)
check_equal("the number of nodes that have each name", "(1 1)", client.evaluate_source("""
  (map (lambda (name) (count (lambda (node) (whereis name node)) (nodes))) '(prices positions))"""))
