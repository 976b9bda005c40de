# `memoize` calls its procedure once for each list of `equal?` arguments. After a send of the large
# list that contains an unmodified argument, it calls it again, so a memoized random draw changes.
# The control sends a copy of the list.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

sent_expression = "(map list-copy trades)" if IS_CONTROL else "trades"
result = run_alate("eval", "--nodes=1", f"""
(define trades (map (lambda (index) (list index (* 1.5 index))) (iota 50000)))
(define draw-shock (memoize (lambda (trade) (random-real))))
(define first-shock (draw-shock (last trades)))
(define worker (spawn 'n0 (lambda () (recv (('call from rows) (reply from (length rows)))))))
(call worker {sent_expression})
(= first-shock (draw-shock (last trades)))""")
check_equal("both calls return the same shock", "#t", result.stdout.strip())
