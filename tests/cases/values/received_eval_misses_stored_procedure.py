# A program that calls `eval` only through a received procedure cannot make its stored procedures
# keep an old definition: the redefinition raises. The control passes `eval`, and gets the new one.
# case: severity=1
from harness import IS_CONTROL, PRELUDE, Cluster, check_condition, check_equal, write_file

cluster = Cluster("a", node_count=2)
cluster.connect_client().run_setup("""
  (dataset-put! 'evaluate (lambda (datum #!optional (procedure eval)) (procedure datum)))""")
ARGUMENT = "eval" if IS_CONTROL else ""
SHARE = "(await (async 'a0 (lambda () (unbox registry))))"


def run_program(definition, setup):
    path = write_file("program.scm", f"""{PRELUDE}
      (define (get-fee) (abs 1))
      (define registry (box (lambda () (get-fee))))
      {setup}
      (define outcome (capture-error ((dataset-ref 'evaluate) '{definition} {ARGUMENT})))
      (write (list (get-fee) ((unbox registry)) (and (captured-error? outcome) outcome)))""")
    return cluster.run_command("run", path).stdout.strip()


for definition, name in [("(define (get-fee) 2)", "get-fee"), ("(define (abs x) 2)", "abs")]:
    output = run_program(definition, SHARE)
    expected = "(2 2 #f)" if IS_CONTROL else f'(1 1 (error "cannot redefine {name}:'
    check_condition(output.startswith(expected), expected, output)
    check_equal("the fees without a shared cell", "(2 2 #f)", run_program(definition, ""))
check_equal("the fees after a new name", "(1 1 #f)", run_program("(define rate 2)", SHARE))

# A job's program keeps the check when it migrates.
path = write_file("job.scm", f"""
  (define registry (box (lambda () (abs 1))))
  {SHARE}
  (migrate! (self) (if (eq? (current-node) 'a0) 'a1 'a0))
  ((dataset-ref 'evaluate) '(define (abs x) 2) {ARGUMENT})
  ((unbox registry))""")
output = cluster.connect_client().evaluate_source(
    f"""(begin (job-submit-file 'job "{path}") (capture-error (job-result 'job)))""")
expected = "2" if IS_CONTROL else '(error "cannot redefine abs:'
check_condition(output.startswith(expected), expected, output)
