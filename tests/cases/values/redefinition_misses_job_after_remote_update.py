# A job gets the new definition for a procedure that this process stored in a remote box, whichever
# form stored it. The control uses one plain set-box!.
# case: severity=1
from harness import IS_CONTROL, check_condition, run_alate

PRICER = "(lambda () (* 100 (get-rate)))"
PLAIN_STORE = f"(set-box! models (list {PRICER}))"
STORES = [PLAIN_STORE] if IS_CONTROL else [
    f"(box-update! models (lambda (content) (cons {PRICER} content)))",
    f"{PLAIN_STORE} (set-box! models (append (unbox models) (list 'other)))"]
outputs = [run_alate("repl", "--nodes=2", input_text=f"""
(define rate 5)
(define (get-rate) rate)
(define models (await (async 'n1 (lambda () (box '())))))
(begin {store} 'stored)
(define rate 6)
(job-result (job-submit 'price (lambda () ((car (unbox models))))))
""").stdout.partition("stored\n")[2].strip() for store in STORES]
check_condition(all(output == "600"
                    for output in outputs),
                "600", outputs)
