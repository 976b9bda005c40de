# A structure that many processes capture in their tasks crosses to each node once.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_condition

ELEMENT_COUNT = 25000 if IS_CONTROL else 7000
MAX_SENT_BYTES = 20_000_000

client = Cluster().connect_client()
client.run_setup(f"""
(define (get-sent-bytes) (cdr (assq 'bytes-sent (node-stats))))
(define prices (list->f64vector (map sqrt (iota {ELEMENT_COUNT} 0.5))))
(define initial-bytes (get-sent-bytes))
(let ((parent (self)))
  (do ((index 0 (+ index 1))) ((= index 3000))
    (spawn (lambda () (send parent (await (async (lambda () (f64vector-ref prices index))))))))
  (do ((index 0 (+ index 1))) ((= index 3000)) (recv)))""")
sent_bytes = int(client.evaluate_source("(- (get-sent-bytes) initial-bytes)"))
print(f"{sent_bytes} bytes sent")
check_condition(sent_bytes <= MAX_SENT_BYTES, f"at most {MAX_SENT_BYTES} bytes sent", sent_bytes)
