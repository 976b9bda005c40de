# The uncaught error of a process that the program has neither linked nor monitored is
# printed at the client, also if the client has registered a name for that process.
# case: severity=2
from harness import IS_CONTROL, check_condition, run_alate

result = run_alate("eval", "--nodes=1", f"""
  (let ((pricer (spawn 'n0 (lambda () (recv) (error "the curve is missing")))))
    {"" if IS_CONTROL else "(register! 'pricer pricer)"}
    (send pricer 'price)
    (sleep 1))""")
check_condition("the curve is missing" in result.stdout, "a report of the uncaught error",
                repr(result.stdout))
