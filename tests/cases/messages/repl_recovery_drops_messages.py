# The REPL's process survives the crash of a linked process, so the messages that
# another process sends to it at that time arrive without a gap, or their sender gets an error.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_condition

MESSAGE_COUNT = 100000
CRASH_COUNT = 20

client = Cluster("a").connect_client()
client.run_setup(f"""
  (define parent (self))
  (define (send-indexes)
    (do ((index 0 (+ index 1))) ((= index {MESSAGE_COUNT}) 'no-error)
      (send parent index)
      (when (zero? (modulo index 100)) (sleep 0.0005))))
  (spawn 'a0 (lambda () (send parent (list 'end (capture-error (send-indexes))))))""")
body = "'done" if IS_CONTROL else '(error "the curve is missing")'
for _ in range(CRASH_COUNT):
    client.evaluate_source(f"(begin (spawn-link 'a0 (lambda () {body})) (sleep 0.01))")
result = client.evaluate_source("""
  (let loop ((count 0))
    (recv (('end sender-result) (list count sender-result))
          (_ (loop (+ count 1)))))""")
check_condition(result == f"({MESSAGE_COUNT} no-error)" or "(error " in result,
                f"{MESSAGE_COUNT} messages, or an error in the sender", result)
