# A drain finishes and moves a registered name that is a gensym.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab")
client = cluster.connect_client()
client.run_setup(f"""
  (define name {"'pricer" if IS_CONTROL else "(gensym)"})
  (define pricer (spawn-daemon 'a0 (lambda () (register! name (self)) (recv))))
  (sleep 0.2)""")
result = cluster.run_command("drain", "a0", "--timeout=5")
check_equal("the output of the drain, and whether b0 has the name", ("a0 is drained", "#t"),
            (" ".join(result.stdout.split()),
             client.evaluate_source("(eqv? pricer (whereis name 'b0))")))
