# A job takes a checkpoint if it no longer reaches a task, also if it held one when it entered a
# `guard` or `call/cc` that has returned. The saved frames keep it until their callers return.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal, wait_until

client = Cluster("a").connect_client()
body = "(await task)" if IS_CONTROL else "(guard (raised (#t (task-cancel! task))) (await task))"
client.run_setup(f"""
  (define (fetch-input) (let ((task (async list))) {body}))
  (define (get-field name) (cdr (assq name (job-status 'eod))))
  (job-submit 'eod (lambda () (fetch-input) (length (parallel-map sleep '(0 1000)))))""")
wait_until(lambda: client.evaluate_source(
    "(or (get-field 'checkpoint-time) (get-field 'checkpoint-obstacle))") != "#f", 60)
check_equal("checkpoint-obstacle", "#f", client.evaluate_source("(get-field 'checkpoint-obstacle)"))
