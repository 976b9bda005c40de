# A process that was spawned while a remote box was outdated can read it after the first definition
# is restored and a new procedure is stored. The control defines a third value.
# case: severity=3
from harness import IS_CONTROL, PRELUDE, check_equal, run_alate

rate = 3 if IS_CONTROL else 1
output = run_alate("repl", "--nodes=2", input_text=f"""{PRELUDE}
(define rate 1)
(define model (await (async (lambda () (box #f)))))
(define (publish-model!) (await (async (lambda () (set-box! model (lambda () rate))))))
(define (serve-calls)
  (recv (('call from _) (reply from (capture-error ((unbox model))))))
  (serve-calls))
(publish-model!)
(define rate 2)
(define server (spawn serve-calls))
(sleep 0.5)
(publish-model!)
(define rate {rate})
(publish-model!)
(list (call server 0) (call server 0))
""").stdout.strip()
check_equal("the replies", f"({rate} {rate})", output.splitlines()[-1])
