# After a `define`, a task can call a procedure in a cell that it gets from a server.
# The task starts where the new definition is known, so docs/language.md gives it that one. The call
# raises "was not sent the new one". In the control, the task captures the cell.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

REGISTRY = "registry" if IS_CONTROL else "(call server 'get)"
result = run_alate("repl", "--nodes=2", input_text=f"""
  (define (get-fee) 1)
  (define (serve-registry registry)
    (recv (('call from _) (reply from registry)))
    (serve-registry registry))
  (define server (spawn 'n0 (lambda () (serve-registry (box (lambda () (get-fee)))))))
  (define registry (call server 'get))
  (define (get-fee) 2)
  (await (async 'n1 (lambda () ((unbox {REGISTRY})))))""")
check_equal("the task's fee", "2", result.stdout.strip())
