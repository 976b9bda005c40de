# Unreachable ports are freed. Input files that errors inside `call-with-input-file`
# left open exhaust the quota without triggering a collection, so a later open raises.
# The control calls `collect-garbage` in the loop.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate, write_file

write_file("trade.txt", "malformed\n")
collection = "(when (= 0 (modulo index 100)) (collect-garbage) (sleep 0.1))" if IS_CONTROL else ""
result = run_alate("eval", f"""
    (do ((index 0 (+ index 1))) ((= index 2000) index)
      {collection}
      (guard (raised ((eq? raised 'malformed) #f))
        (call-with-input-file "trade.txt" (lambda (port) (raise (read port))))))""",
                   prefix=["prlimit", "--nofile=1024:1024"])
check_equal("the output", "2000", result.stdout.strip())
