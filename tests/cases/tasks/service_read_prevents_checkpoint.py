# A job takes a checkpoint after it has read a service.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal, wait_until

client = Cluster("a").connect_client()
read = "" if IS_CONTROL else "(service->alist 'book) (service-sum 'book (lambda (key size) size))"
client.run_setup(f"""
  (service-start! 'book 0 (lambda (key position size) (values #t (+ position size))))
  (service-call 'book 'acme 5)
  (define (get-field name) (cdr (assq name (job-status 'eod))))
  (job-submit 'eod (lambda () {read} (length (parallel-map sleep '(0 1000)))))""")
wait_until(lambda: client.evaluate_source(
    "(or (get-field 'checkpoint-time) (get-field 'checkpoint-obstacle))") != "#f", 60)
check_equal("the job has a checkpoint", "#t",
            client.evaluate_source("(real? (get-field 'checkpoint-time))"))
