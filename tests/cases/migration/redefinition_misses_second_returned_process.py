# After a migration to another node and back, a `define` reaches the procedures that the process
# has loaded, also if another process has loaded the same file. The control loads distinct files.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate, write_file

for index in range(2):
    write_file(f"model-{index}.scm", f"(define (compute-total) (round {index}))")
result = run_alate("eval", "--nodes=2", f"""
(define (patch-model path)
  (await (async 'n0 (lambda ()
                      (load path)
                      (migrate! 'n1)
                      (migrate! 'n0)
                      (eval '(define (round amount) 7))
                      (eval '(compute-total))))))
(map patch-model '("model-0.scm" "model-{int(IS_CONTROL)}.scm"))""")
check_equal("the results", "(7 7)", result.stdout.strip())
