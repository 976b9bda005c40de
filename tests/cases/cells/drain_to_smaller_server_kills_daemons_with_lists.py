# 20 daemons on a server with 2 GB each cons 25,000 integers onto a shared box, 8 MB in all. The
# server is drained to one with 512 MB. The control stores each list at once.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="2G")
cluster._max_memory = "512M"
cluster.start_machines("b")
client = cluster.connect_client()
client.run_setup(f"""
  (define (serve-history)
    (let ((history (box '())))
      (spawn (lambda () history))
      (if {"#t" if IS_CONTROL else "#f"}
          (set-box! history (iota 25000))
          (for-each (lambda (index) (box-update! history (lambda (old) (cons index old))))
                    (iota 25000)))
      (let loop ()
        (recv (('call from _) (collect-garbage) (reply from (length (unbox history)))))
        (loop))))
  (define daemons (map (lambda (_) (spawn-daemon 'a0 serve-history)) (iota 20)))
  (define (list-lengths)
    (delete-duplicates (map (lambda (daemon) (capture-error (call daemon #t))) daemons)))""")
check_equal("lengths before the drain", "(25000)", client.evaluate_source("(list-lengths)"))
cluster.drain_node("a0")
check_equal("lengths after the drain", "(25000)",
            client.evaluate_source("(begin (sleep 5) (list-lengths))"))
