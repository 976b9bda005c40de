# A drain moves no process to a node that has no memory for it, also if its data is frozen.
# Both daemons survive; the drain may fail.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

# The share is 64 MiB, and each daemon keeps 40 MB.
cluster = Cluster("ab", max_memory="128M")
client = cluster.connect_client()
client.run_setup(f"""
  (define (make-prices price)
    ({"values" if IS_CONTROL else "freeze"} (make-f64vector 5000000 price)))
  (define (serve-prices prices)
    (recv (('call from index) (reply from (f64vector-ref prices index)) (serve-prices prices))))
  (define (start-daemon node price)
    (spawn-daemon node (lambda () (serve-prices (make-prices price)))))
  (define daemons (map start-daemon '(a0 b0) '(1.5 2.5)))
  (define (list-prices) (map (lambda (pid) (capture-error (call pid 0 10))) daemons))
  (sleep 10)""")
check_equal("the prices before the drain", "(1.5 2.5)", client.evaluate_source("(list-prices)"))
print(" ".join(cluster.run_command("drain", "a0", "--timeout=5").stdout.split()))
check_equal("the prices after the drain", "(1.5 2.5)",
            client.evaluate_source("(begin (sleep 8) (list-prices) (sleep 2) (list-prices))"))
