# VAL1 and docs/sending.md: a procedure that is stored in a cell keeps running correctly if its own
# call causes the first send of that cell. Here a pricer in an assigned variable maps itself over
# the parts of a book, in the REPL and on a server. In the control, a task has shared the variable
# before the call.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

SHARE = "(await (async (lambda () (procedure? price-book))))" if IS_CONTROL else ""
PROGRAM = f"""
  (let ((price-book #f))
    (set! price-book
          (lambda (book)
            (if (list? book)
                (let ((prices (parallel-map price-book book)))
                  (apply + (map (lambda (price) (* (get-scale) price)) prices)))
                book)))
    {SHARE}
    (price-book '(1 2 3)))"""
for location, form in [("the REPL", PROGRAM),
                       ("a server", f"(await (async (first (nodes)) (lambda () {PROGRAM})))")]:
    result = run_alate("repl", "--nodes=1", input_text=f"(define (get-scale) 10) {form}")
    check_equal(f"the status and price in {location}", (0, ["60"]),
                (result.returncode, result.stdout.splitlines()))

# The frame is in the heap, in a continuation that is resumed later, or in native code.
result = run_alate("repl", input_text="""
  (define (get-scale) 10)
  (define (share-cell cell) (await (async (lambda () (procedure? (unbox cell))))) 1)
  (define (call-deeply depth thunk) (if (= depth 0) (thunk) (+ 0 (call-deeply (- depth 1) thunk))))
  (define (run-stored offset action)
    (let ((cell (box #f)))
      (set-box! cell (lambda () (let ((count (action cell))) (+ offset (* (get-scale) count)))))
      ((unbox cell))))
  (run-stored 1 (lambda (cell) (call-deeply 200000 (lambda () (share-cell cell)))))
  (run-stored 2 (lambda (cell) (guard (error (#f #f)) (share-cell cell))))
  (let ((resumption (call/cc (lambda (return)
                               (run-stored 3 (lambda (cell)
                                               (call/cc (lambda (k) (return (cons cell k))))))))))
    (if (pair? resumption) ((cdr resumption) (share-cell (car resumption))) resumption))
  (do ((index 0 (+ index 1))
       (sum 0 (+ sum (run-stored 4 (lambda (cell)
                                     (if (= (modulo index 50000) 49999) (share-cell cell) 1))))))
      ((= index 300000) sum))""")
check_equal("the results", ["11", "12", "13", "4200000"], result.stdout.splitlines())
