# 5,000 processes that each call `box-update!` once on a remote box of 32 KB, and use one element of
# the result, all succeed with --max-memory=256M. The control runs them on the home of the box.
# case: severity=2
from harness import IS_CONTROL, check_equal, run_alate, write_file

program = write_file("program.scm", f"""
  (define process-count 5000)
  (define counts (await (async 'n0 (lambda () (box (make-f64vector 4000 0.0))))))
  (define (increment-first old-counts)
    (let ((new-counts (f64vector-copy old-counts)))
      (f64vector-set! new-counts 0 (+ (f64vector-ref old-counts 0) 1))
      new-counts))
  (define (take-ticket)
    (guard (raised (#t #f)) (f64vector-ref (box-update! counts increment-first) 0)))
  (define (count-tickets)
    (let ((parent (self)))
      (do ((index 0 (+ index 1))) ((= index process-count))
        (spawn (lambda () (send parent (take-ticket)))))
      (count (lambda (index) (recv)) (iota process-count))))
  (write (await (async '{"n0" if IS_CONTROL else "n1"} count-tickets)))""")
result = run_alate("run", "--nodes=2", "--threads=2", "--max-memory=256M", program)
check_equal("the number of successful updates", "5000", result.stdout or result.stderr)
