# A client with 128 MB reads a box with 200 vectors of 800 KB that were consed one at a time. The
# read must raise or return promptly. The control stores the list at once.
# case: severity=2
from harness import ALATE, IS_CONTROL, Client, Cluster, check_condition

cluster = Cluster("a", max_memory="4G")
reader = Client([ALATE, "repl", "--threads=2", "--max-memory=128M",
                 "--connect", cluster._get_addresses("a")])
reader.run_setup(f"""
  (define rows (await (async 'a0 (lambda () (box '())))))
  (define (make-row _) (make-f64vector 100000 1.))
  (define (add-row! index) (box-update! rows (lambda (old) (cons (make-row index) old))))
  (await (async 'a0 (lambda ()
                      (if {"#t" if IS_CONTROL else "#f"}
                          (set-box! rows (map make-row (iota 200)))
                          (for-each add-row! (iota 200))))))""")
output = reader.evaluate_source("(length (unbox rows))", timeout=25)
check_condition("--max-memory" in output or output == "200", "a limit error or 200", output)
