# A detached program gives the result that it gives attached. A `(library ...)` requirement that
# holds on the client holds in the job. The control also imports that library.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, write_file

write_file("desk/stress.sld", "(define-library (desk stress) (import (alate)) (export))")
write_file("main.scm", f"""
(import (alate) {"(desk stress)" if IS_CONTROL else ""})
(define shock (cond-expand ((library (desk stress)) 25) (else 0)))
(display shock)
shock""")
cluster = Cluster("a")
check_equal("attached result", "25", cluster.run_command("run", "main.scm").stdout.strip())
cluster.run_command("run", "--detach", "shock", "main.scm")
check_equal("detached result", "25",
            cluster.run_command("eval", "(job-result 'shock)").stdout.strip())
