# `deserialize` of a value with one flipped bit raises, or returns a valid value. The
# server that computes with the result survives.
# case: sanitized severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
check_equal("the output", "finished", cluster.connect_client().evaluate_source(f"""
  (define (flip-bit bytes bit-index)
    (let ((copy (bytevector-copy bytes)) (offset (quotient bit-index 8)))
      (bytevector-u8-set! copy offset (bitwise-xor (bytevector-u8-ref copy offset)
                                                   (expt 2 (modulo bit-index 8))))
      {"bytes" if IS_CONTROL else "copy"}))
  (define (invert-damaged-ratios)
    (let ((bytes (serialize 1/3)))
      (do ((bit-index 0 (+ bit-index 1))) ((= bit-index (* 8 (bytevector-length bytes))) 'finished)
        (capture-error (/ 1 (deserialize (flip-bit bytes bit-index)))))))
  (capture-error (run-on-node 'a0 invert-damaged-ratios))"""))
