# An import of an unchanged library does not run its body again. In a detached job that was
# submitted by a relative path, a file loaded at run time keeps the library's state. The control
# submits the job by its absolute path.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, write_file

write_file("desk/book.sld", """
(define-library (desk book)
  (import (alate))
  (export add-position! get-positions)
  (begin (define positions '())
         (define (add-position! position) (set! positions (cons position positions)))
         (define (get-positions) positions)))""")
hedge_path = write_file("hedges.scm", "(import (desk book)) (add-position! 'hedge)")
main_path = write_file("main.scm", """
(import (alate) (desk book))
(add-position! 'bond)
(load (cadr (command-line)))
(get-positions)""")
cluster = Cluster("a")
cluster.run_command("run", "--detach", "book", main_path if IS_CONTROL else main_path.name,
                    hedge_path)
check_equal("positions", "(hedge bond)",
            cluster.run_command("eval", "(job-result 'book)").stdout.strip())
