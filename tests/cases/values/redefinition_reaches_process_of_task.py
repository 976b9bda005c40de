# A `define` never affects a running process. Here a task has spawned that process, and a later
# map sends the cell that it reads. The control omits the map.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

output = run_alate("repl", "--nodes=2", input_text=f"""
(define (get-rate) 1)
(define pricer (box (lambda (amount) (* amount (get-rate)))))
(define (serve-requests)
  (recv (('call from amount) (reply from ((unbox pricer) amount))))
  (serve-requests))
(define server (await (async (lambda () (spawn serve-requests)))))
(define (get-rate) 2)
(define prices
  (guard (raised (#t '()))
    ({"map" if IS_CONTROL else "parallel-map"} (lambda (amount) ((unbox pricer) amount)) '(100))))
(list 'server-price (call server 100))
""").stdout.strip()
check_condition(output.endswith("(server-price 100)"), "(server-price 100)", output)
