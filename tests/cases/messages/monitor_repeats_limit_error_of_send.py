# A client fills the mailbox of its own process and catches the limit error. It then monitors that
# process, kills it and waits for `down`, which raises no further error. The control has no monitor.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

client = Cluster("a", max_memory="64M").connect_client()
stop_source = ("(kill sink)" if IS_CONTROL else
               "(monitor sink) (kill sink) (recv (('down _ _ _) #t))")
client.run_setup(f"""
  (define (fill-and-stop-sink)
    (let ((sink (spawn 'a0 (lambda () (recv ('stop #f))))) (text (make-string 5000 #\\a)))
      (guard (raised ((limit-error? raised) #f)) (let loop () (send sink text) (loop)))
      {stop_source}
      (sleep 0.5)
      'stopped))""")
for index in range(8):
    check_equal(f"the result of round {index}", "stopped",
                client.evaluate_source("(fill-and-stop-sink)"))
