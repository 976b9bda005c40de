# Two members migrate from a server to a client. One exits there, and the other on a second server.
# A crash of that client, which has no member, fails no lookup. The control omits the migrations.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
observer, owner = cluster.connect_client("bob"), cluster.connect_client()
MEMBER = "(lambda () (group-join! 'workers) (recv (('call from _) (reply from #t))) (recv))"
LOOKUP = "(capture-error (length (group-members 'workers)))"
observer.run_setup(f"(call (spawn 'b0 {MEMBER}) #t)")
owner.run_setup(f"""
  (define worker (spawn 'a0 {MEMBER}))
  (call worker #t)
  {"" if IS_CONTROL else "(migrate! worker (current-node))"}
  (send worker 'exit)
  (define second-worker (spawn 'a0 {MEMBER}))
  (call second-worker #t)
  {"" if IS_CONTROL else "(migrate! second-worker (current-node)) (migrate! second-worker 'c0)"}
  (send second-worker 'exit)
  (sleep 1)""")
check_equal("the member count after the exit", "1", observer.evaluate_source(LOOKUP))
owner.process.kill()
time.sleep(10)
check_equal("the member count after the crash", "1", observer.evaluate_source(LOOKUP))
