# A job is a task, so it inherits the parameter bindings of its submitter. It returns the
# bound value, or job-submit raises. It never computes with the default value silently.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

EXPRESSION = "(await (async get-rate))" if IS_CONTROL else "(job-result (job-submit 'eod get-rate))"
result = run_alate("eval", "--nodes=2", f"""
  (define rate (make-parameter 3))
  (define (get-rate) (rate))
  (parameterize ((rate 7)) {EXPRESSION})""")
check_condition(result.stdout.strip() == "7" or "error: job-submit" in result.stdout,
                "7, or an error from job-submit", result.stdout.strip())
