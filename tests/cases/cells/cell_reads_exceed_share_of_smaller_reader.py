# A client with 128 MB reads 8 boxes of a server with 4 GB. Each holds 25,000 integers, 3.2 MB in
# all, that were consed one at a time. The control stores each list at once.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="4G")
result = cluster.run_command("eval", "--threads=2", "--max-memory=128M", f"""
  (define (make-history _)
    (let ((history (box '())))
      (spawn (lambda () history))
      (if {"#t" if IS_CONTROL else "#f"}
          (set-box! history (iota 25000))
          (for-each (lambda (index) (box-update! history (lambda (old) (cons index old))))
                    (iota 25000)))
      history))
  (define histories (await (async 'a0 (lambda () (map make-history (iota 8))))))
  (define contents (map unbox histories))
  (collect-garbage)
  (apply + (map length contents))""")
check_equal("element count", "200000", result.stdout.strip())
