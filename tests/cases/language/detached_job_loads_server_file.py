# `alate run --detach` submits a program with the files that it loads by a literal
# path. The job runs those, also if the servers' current directory has a file of the same name.
# case: severity=1
import os

from harness import IS_CONTROL, Cluster, check_equal, write_file

server_file = write_file("server/other.scm" if IS_CONTROL else "server/model.scm",
                         "(define (get-rate) 1)")
write_file("project/model.scm", "(define (get-rate) 5)")
program_path = write_file("project/main.scm", '(load "model.scm") (display (get-rate)) (get-rate)')
os.chdir(server_file.parent)
cluster = Cluster("a", has_namespaces=True)
check_equal("the output of `alate run`", "5", cluster.run_command("run", program_path).stdout)
check_equal("the exit status of `alate run --detach`", 0,
            cluster.run_command("run", "--detach", "overnight", program_path).returncode)
check_equal("the job's result", "5",
            cluster.run_command("eval", "(job-result 'overnight)").stdout.strip())
