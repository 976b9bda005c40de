# A library is found in an ancestor of the importing file's directory, whatever path names the file.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate, write_file

write_file("desk/rates.sld", """
(define-library (desk rates) (export rate) (import (scheme base)) (begin (define rate 1)))""")
path = write_file("scripts/main.scm", "(import (alate) (desk rates)) (display rate)")
result = run_alate("run", path if IS_CONTROL else path.name, prefix=["env", "--chdir=scripts"])
check_equal("the output", "1", result.stdout)
