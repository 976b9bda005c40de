# A box holds 200 vectors of 800 KB and is read from another node. It is then cut to its first two,
# and a client with 128 MB reads it. The control omits the first read.
# case: severity=2
from harness import ALATE, IS_CONTROL, Client, Cluster, check_equal

cluster = Cluster("a", max_memory="4G")
writer = cluster.connect_client()
writer.run_setup(f"""
  (define rows (await (async 'a0 (lambda () (box '())))))
  (define (add-row! _) (box-update! rows (lambda (old) (cons (make-f64vector 100000 1.) old))))
  (await (async 'a0 (lambda () (for-each add-row! (iota 200)))))
  {"" if IS_CONTROL else "(unbox rows)"}
  (await (async 'a0 (lambda () (box-update! rows (lambda (old) (list-head old 2))) #t)))
  (define server (spawn 'a0 (lambda () (group-join! 'rows)
                                       (let loop () (recv (('call from _) (reply from rows)))
                                                    (loop)))))
  (call server #t)""")
reader = Client([ALATE, "repl", "--threads=2", "--max-memory=128M",
                 "--connect", cluster._get_addresses("a")])
check_equal("row count", "2", reader.evaluate_source(
    "(length (unbox (call (car (group-members 'rows)) #t)))", timeout=15))
