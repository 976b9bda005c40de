# After a `define`, a task that finds a cell later was not sent the new definition, so its call of
# the stored procedure raises. It gets the new value if it captures the cell, or after a new store.
# case: severity=3
from harness import check_equal, run_alate

CALL = "(await (async 'n1 (lambda () ((unbox {})))))"
SETUP = """
  (define (get-fee) 1)
  (define (serve-registry registry)
    (recv (('call from _) (reply from registry)))
    (serve-registry registry))
  (define server (spawn 'n0 (lambda () (serve-registry (box (lambda () (get-fee)))))))
  (define registry (call server 'get))
  (define (get-fee) 2)"""
FETCH = CALL.format("(call server 'get)")
result = run_alate("repl", "--nodes=2", input_text=f"""{SETUP}
  (guard (error (#t (and (string-contains (error-object-message error) "was not sent") 'raised)))
    {FETCH})
  {CALL.format("registry")}
  (set-box! registry (lambda () (get-fee)))
  {FETCH}""")
check_equal("the task's fees", ["raised", "2", "2"], result.stdout.split())
