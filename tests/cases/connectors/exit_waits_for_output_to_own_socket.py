# docs/processes.md: a client's processes are killed when it exits. With --nodes, a process on a
# temporary server writes a feed to a socket of the client, which reads one line and ends. It exits
# within 15 s, with the status 0. The control runs the feed on the client.
# case: severity=2 timeout=40
from harness import IS_CONTROL, check_equal, run_alate, write_file

NODE = "(current-node)" if IS_CONTROL else "(car (delete (current-node) (nodes)))"
program = write_file("feed.scm", f"""
  (define listener (tcp-listen 0))
  (define port-number (tcp-listener-port listener))
  (spawn {NODE}
         (lambda ()
           (let-values (((input output) (tcp-connect "127.0.0.1" port-number)))
             (let loop ()
               (write-string (string-append (make-string 999 #\\a) "\\n") output)
               (loop)))))
  (define-values (input output) (tcp-accept listener))
  (read-line input)
  (sleep 2)""")
result = run_alate("run", "--nodes=1", program, prefix=["timeout", "--signal=KILL", "15"])
check_equal("the exit status", 0, result.returncode)
