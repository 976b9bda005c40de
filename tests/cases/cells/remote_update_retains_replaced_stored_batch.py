# A client with 256 MB swaps a batch of 2.4 MB from a local box into a remote one. An update then
# replaces the batch with the previous content and one of its rows. The control copies that row.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", max_memory="512M")
result = cluster.run_command("eval", "--threads=2", "--max-memory=256M", f"""
  (define selection (await (async 'a0 (lambda () (box '())))))
  (define (select-row! step)
    (let ((staging (box #f)))
      (spawn (lambda () staging))
      (set-box! staging (map (lambda (index) (make-vector 100 step)) (iota 3000)))
      (let* ((rows (unbox staging))
             (row ({"vector-copy" if IS_CONTROL else "values"} (list-ref rows 2000)))
             (previous (box-swap! selection rows)))
        (box-update! selection (lambda (old) (cons row previous))))))
  (for-each select-row! (iota 150))
  (length (unbox selection))""")
check_equal("row count", "150", result.stdout.strip())
