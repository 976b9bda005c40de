(load "tests/scheme/check.scm")

(define-record-type <point> (make-point x y) point? (x point-x) (y point-y set-point-y!))

(check-equal (format "~s" '(1 "a\n\"" #\space #\x1 #(2.5 ()) . b))
             "(1 \"a\\n\\\"\" #\\space #\\x1 #(2.5 ()) . b)")
(check-equal (format "~a" '("a" #\b |c d|)) "(a b c d)")
(check-equal (format "~s" (map string->symbol '("" "." "a b" "1" "+i" "+" "..." "a|")))
             "(|| |.| |a b| |1| |+i| + ... |a\\||)")
(check-equal (format "~s" (list (bytevector 1) (s8vector -1) (f64vector 1)))
             "(#u8(1) #s8(-1) #f64(1.0))")
(check-equal (format "~s" (list (make-point 1 "a") car))
             "(#<point x: 1 y: \"a\"> #<procedure car>)")

;; `write` labels cycles only, and `write-shared` all sharing.
(let* ((shared (list 1 2)) (graph (list shared shared (cdr shared))))
  (check-equal (format "~s" graph) "((1 2) (1 2) (2))")
  (check-equal (format "~w" graph) "(#0=(1 . #1=(2)) #0# #1#)"))
(check-equal (format "~s" (cons 0 (circular-list 1 2))) "(0 . #0=(1 2 . #0#))")
(let ((point (make-point 1 #f)) (leaf (list 'a)))
  (set-point-y! point (vector leaf point leaf))
  (check-equal (format "~a" point) "#0=#<point x: 1 y: #((a) #0# (a))>"))

(define depth 200000)
(define nested (fold (lambda (index inner) (list inner)) '() (iota depth)))
(check-equal (string-length (format "~s" nested)) (* 2 (+ depth 1)))

;; `read` restores what `write` wrote, for a character alone and in symbols and strings: each one of
;; the Basic Multilingual Plane, and a sample of the others.
(do ((code 0 (+ code (if (< code #x10000) 1 97)))) ((> code #x10ffff))
  (unless (<= #xd800 code #xdfff)
    (let* ((character (integer->char code))
           (texts (list (string character) (string character #\a) (string #\+ character)
                        (string #\a character #\newline)))
           (data (cons character (append texts (map string->symbol texts)))))
      (check-equal (read (open-input-string (format "~s" data))) data))))
(check-equal (symbol->string (read (open-input-string "|\r\r\n\n|"))) "\r\r\n\n")
(check-equal (read (open-input-string "(#\\\r\n)")) '(#\newline))
