"""After a task has exceeded its client's memory share, that client's next map succeeds, although
the hedges of that task may still be exiting."""

from harness import IS_CONTROL, Cluster, check_equal

client = Cluster("abc", max_memory="1G").connect_client()
client.run_setup(f"""
  (define (allocate-vectors vectors) (allocate-vectors (cons (make-vector 100000) vectors)))
  (define (run-task index)
    (if (= index 33) {"(raise 'stop)" if IS_CONTROL else "(allocate-vectors '())"} index))""")
for _ in range(3):
    check_equal("(whether the first map raised, the result of the second)", "(#t -4950)",
                client.evaluate_source("""
      (let ((result (capture-error (parallel-map run-task (iota 100)))))
        (list (captured-error? result) (capture-error (parallel-sum - (iota 100)))))"""))
