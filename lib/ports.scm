;; Calls (procedure port), closes `port` if that returns, and returns its values.
(define (call-with-port port procedure)
  (call-with-values (lambda () (procedure port))
    (lambda results (close-port port) (apply values results))))

;; Calls `procedure` with a port that reads the file `path`, and closes it afterwards.
(define (call-with-input-file path procedure) (call-with-port (open-input-file path) procedure))

;; Calls `procedure` with a port that writes the file `path`, and closes it afterwards.
(define (call-with-output-file path procedure) (call-with-port (open-output-file path) procedure))

;; Calls `thunk` with the file `path` as the current input port.
(define (with-input-from-file path thunk)
  (call-with-input-file path (lambda (port) (parameterize ((current-input-port port)) (thunk)))))

;; Calls `thunk` with the file `path` as the current output port.
(define (with-output-to-file path thunk)
  (call-with-output-file path (lambda (port) (parameterize ((current-output-port port)) (thunk)))))

;; Calls `procedure` with a new string port, and returns what it wrote there.
(define (call-with-output-string procedure)
  (let ((port (open-output-string)))
    (procedure port)
    (get-output-string port)))

;; Calls `thunk`, and returns what it wrote to the current output port as a string.
(define (with-output-to-string thunk)
  (call-with-output-string (lambda (port) (parameterize ((current-output-port port)) (thunk)))))

;; Reads into the range [start, end) of `bytevector`. Returns the number of bytes read, or the
;; end-of-file object.
(define (read-bytevector! bytevector #!optional (port (current-input-port)) (start 0)
                          (end (bytevector-length bytevector)))
  ;; Checks the range and that the target is writable, before any input is consumed.
  (bytevector-copy! bytevector start bytevector start end)
  (let ((bytes (read-bytevector (- end start) port)))
    (cond ((eof-object? bytes) bytes)
          (else (bytevector-copy! bytevector start bytes)
                (bytevector-length bytes)))))
