;;; The exports of the standard libraries. (alate) exports every public built-in name.

(define-library (scheme base)
  (export * + - ... / < <= = => > >= _ abs and append apply assoc assq assv begin binary-port?
          boolean=? boolean? bytevector bytevector-append bytevector-copy bytevector-copy!
          bytevector-length bytevector-u8-ref bytevector-u8-set! bytevector? caar cadr
          call-with-current-continuation call-with-port call-with-values call/cc car case cdar cddr
          cdr ceiling char->integer char-ready? char<=? char<? char=? char>=? char>? char?
          close-input-port close-output-port close-port complex? cond cond-expand cons
          current-error-port current-input-port current-output-port define define-record-type
          define-syntax define-values denominator do dynamic-wind else eof-object eof-object? eq?
          equal? eqv? error error-object-irritants error-object-message error-object? even? exact
          exact-integer-sqrt exact-integer? exact? expt features file-error? floor floor-quotient
          floor-remainder floor/ flush-output-port for-each gcd get-output-bytevector
          get-output-string guard if include include-ci inexact inexact? input-port-open?
          input-port? integer->char integer? lambda lcm length let let* let*-values let-syntax
          let-values letrec letrec* letrec-syntax list list->string list->vector list-copy list-ref
          list-set! list-tail list? make-bytevector make-list make-parameter make-string make-vector
          map max member memq memv min modulo negative? newline not null? number->string number?
          numerator odd? open-input-bytevector open-input-string open-output-bytevector
          open-output-string or output-port-open? output-port? pair? parameterize peek-char peek-u8
          port? positive? procedure? quasiquote quote quotient raise raise-continuable rational?
          rationalize read-bytevector read-bytevector! read-char read-error? read-line read-string
          read-u8 real? remainder reverse round set! set-car! set-cdr! square string string->list
          string->number string->symbol string->utf8 string->vector string-append string-copy
          string-copy! string-fill! string-for-each string-length string-map string-ref string-set!
          string<=? string<? string=? string>=? string>? string? substring symbol->string symbol=?
          symbol? syntax-error syntax-rules textual-port? truncate truncate-quotient
          truncate-remainder truncate/ u8-ready? unless unquote unquote-splicing utf8->string values
          vector vector->list vector->string vector-append vector-copy vector-copy! vector-fill!
          vector-for-each vector-length vector-map vector-ref vector-set! vector? when
          with-exception-handler write-bytevector write-char write-string write-u8 zero?))

(define-library (scheme case-lambda)
  (export case-lambda))

(define-library (scheme char)
  (export char-ci<=? char-ci<? char-ci=? char-ci>=? char-ci>? string-ci<=? string-ci<? string-ci=?
          string-ci>=? string-ci>? char-alphabetic? char-downcase char-foldcase char-lower-case?
          char-numeric? char-upcase char-upper-case? char-whitespace? digit-value string-downcase
          string-foldcase string-upcase))

(define-library (scheme complex)
  (export angle imag-part magnitude make-polar make-rectangular real-part))

(define-library (scheme cxr)
  (export caaar caadr cadar caddr cdaar cdadr cddar cdddr caaaar caaadr caadar caaddr cadaar cadadr
          caddar cadddr cdaaar cdaadr cdadar cdaddr cddaar cddadr cdddar cddddr))

(define-library (scheme eval)
  (export environment eval))

(define-library (scheme file)
  (export call-with-input-file call-with-output-file delete-file file-exists? open-binary-input-file
          open-binary-output-file open-input-file open-output-file with-input-from-file
          with-output-to-file))

(define-library (scheme inexact)
  (export acos asin atan cos exp finite? infinite? log nan? sin sqrt tan))

(define-library (scheme lazy)
  (export delay delay-force force make-promise promise?))

(define-library (scheme load)
  (export load))

(define-library (scheme process-context)
  (export command-line emergency-exit exit get-environment-variable get-environment-variables))

(define-library (scheme read)
  (export read))

(define-library (scheme repl)
  (export interaction-environment))

(define-library (scheme time)
  (export current-jiffy current-second jiffies-per-second))

(define-library (scheme write)
  (export display write write-shared write-simple))

(define-library (scheme r5rs)
  (export * + - ... / < <= = => > >= _ abs acos and append apply asin assoc assq assv atan begin
          boolean? caar cadr cdar cddr caaar caadr cadar caddr cdaar cdadr cddar cdddr caaaar caaadr
          caadar caaddr cadaar cadadr caddar cadddr cdaaar cdaadr cdadar cdaddr cddaar cddadr cdddar
          cddddr char-ci<=? char-ci<? char-ci=? char-ci>=? char-ci>? string-ci<=? string-ci<?
          string-ci=? string-ci>=? string-ci>? call-with-current-continuation call-with-input-file
          call-with-output-file call-with-values car case cdr ceiling char->integer char-alphabetic?
          char-downcase char-lower-case? char-numeric? char-ready? char-upcase char-upper-case?
          char-whitespace? char<=? char<? char=? char>=? char>? char? close-input-port
          close-output-port complex? cond cons cos current-input-port current-output-port define
          define-syntax delay denominator display do dynamic-wind else eof-object? eq? equal? eqv?
          eval even? exact->inexact exact? exp expt floor for-each force gcd if inexact->exact
          inexact? input-port? integer->char integer? interaction-environment lambda lcm length let
          let* let-syntax letrec letrec-syntax list list->string list->vector list-ref list-tail
          list? load log make-string make-vector map max member memq memv min modulo negative?
          newline not null-environment null? number->string number? numerator odd? open-input-file
          open-output-file or output-port? pair? peek-char positive? procedure? quasiquote quote
          quotient rational? rationalize read read-char real? remainder reverse round
          scheme-report-environment set! set-car! set-cdr! sin sqrt string string->list
          string->number string->symbol string-append string-copy string-fill! string-length
          string-ref string-set! string<=? string<? string=? string>=? string>? string? substring
          symbol->string symbol? syntax-rules tan truncate unquote unquote-splicing values vector
          vector->list vector-fill! vector-length vector-ref vector-set! vector?
          with-input-from-file with-output-to-file write write-char zero?))

(define-library (srfi 1)
  (export cons list xcons cons* make-list list-tabulate list-copy circular-list iota pair? null?
          proper-list? circular-list? dotted-list? not-pair? null-list? list= car cdr caar cadr cdar
          cddr caaar caadr cadar caddr cdaar cdadr cddar cdddr caaaar caaadr caadar caaddr cadaar
          cadadr caddar cadddr cdaaar cdaadr cdadar cdaddr cddaar cddadr cdddar cddddr list-ref
          first second third fourth fifth sixth seventh eighth ninth tenth car+cdr take drop
          take-right drop-right take! drop-right! split-at split-at! last last-pair length length+
          append concatenate reverse append! concatenate! reverse! append-reverse append-reverse!
          zip unzip1 unzip2 unzip3 unzip4 unzip5 count fold unfold pair-fold reduce fold-right
          unfold-right pair-fold-right reduce-right map for-each append-map append-map! map!
          map-in-order pair-for-each filter-map filter partition remove filter! partition! remove!
          member memq memv find find-tail any every list-index take-while drop-while take-while!
          span break span! break! delete delete-duplicates delete! delete-duplicates! assoc assq
          assv alist-cons alist-copy alist-delete alist-delete! lset<= lset= lset-adjoin lset-union
          lset-union! lset-intersection lset-intersection! lset-difference lset-difference! lset-xor
          lset-xor! lset-diff+intersection lset-diff+intersection! set-car! set-cdr!))

(define-library (srfi 4)
  (export make-u8vector u8vector u8vector? u8vector-length u8vector-ref u8vector-set! u8vector->list
          list->u8vector make-s8vector s8vector s8vector? s8vector-length s8vector-ref s8vector-set!
          s8vector->list list->s8vector make-u16vector u16vector u16vector? u16vector-length
          u16vector-ref u16vector-set! u16vector->list list->u16vector make-s16vector s16vector
          s16vector? s16vector-length s16vector-ref s16vector-set! s16vector->list list->s16vector
          make-u32vector u32vector u32vector? u32vector-length u32vector-ref u32vector-set!
          u32vector->list list->u32vector make-s32vector s32vector s32vector? s32vector-length
          s32vector-ref s32vector-set! s32vector->list list->s32vector make-u64vector u64vector
          u64vector? u64vector-length u64vector-ref u64vector-set! u64vector->list list->u64vector
          make-s64vector s64vector s64vector? s64vector-length s64vector-ref s64vector-set!
          s64vector->list list->s64vector make-f32vector f32vector f32vector? f32vector-length
          f32vector-ref f32vector-set! f32vector->list list->f32vector make-f64vector f64vector
          f64vector? f64vector-length f64vector-ref f64vector-set! f64vector->list list->f64vector))

(define-library (srfi 8)
  (export receive))

;; These SRFIs are part of R7RS.
(define-library (srfi 0) (export cond-expand))
(define-library (srfi 6) (export open-input-string open-output-string get-output-string))
(define-library (srfi 9) (export define-record-type))
(define-library (srfi 11) (export let-values let*-values))
(define-library (srfi 16) (export case-lambda))
(define-library (srfi 23) (export error))
(define-library (srfi 34) (export with-exception-handler guard raise))
(define-library (srfi 39) (export make-parameter parameterize))
(define-library (srfi 98) (export get-environment-variable get-environment-variables))

(define-library (srfi 27)
  (export random-integer random-real default-random-source make-random-source random-source?
          random-source-state-ref random-source-state-set! random-source-randomize!
          random-source-pseudo-randomize! random-source-make-integers random-source-make-reals))

(define-library (srfi 28)
  (export format))

(define-library (srfi 48)
  (export format))

(define-library (srfi 69)
  (export make-hash-table hash-table? alist->hash-table hash-table-equivalence-function
          hash-table-hash-function hash-table-ref hash-table-ref/default hash-table-set!
          hash-table-delete! hash-table-exists? hash-table-update! hash-table-update!/default
          hash-table-size hash-table-keys hash-table-values hash-table-walk hash-table-fold
          hash-table->alist hash-table-copy hash-table-merge! hash string-hash string-ci-hash
          hash-by-identity))

(define-library (srfi 111)
  (export box box? unbox set-box!))

(define-library (srfi 132)
  (export list-sorted? vector-sorted? list-merge vector-merge list-sort vector-sort list-stable-sort
          vector-stable-sort list-merge! vector-merge! list-sort! vector-sort! list-stable-sort!
          vector-stable-sort! list-delete-neighbor-dups vector-delete-neighbor-dups
          list-delete-neighbor-dups! vector-delete-neighbor-dups! vector-find-median
          vector-find-median! vector-select! vector-separate!))

(define-library (srfi 133)
  (export make-vector vector vector-unfold vector-unfold-right vector-copy vector-reverse-copy
          vector-append vector-concatenate vector-append-subvectors vector? vector-empty? vector=
          vector-ref vector-length vector-fold vector-fold-right vector-map vector-map!
          vector-for-each vector-count vector-cumulate vector-index vector-index-right vector-skip
          vector-skip-right vector-binary-search vector-any vector-every vector-partition
          vector-set! vector-swap! vector-fill! vector-reverse! vector-copy! vector-reverse-copy!
          vector-unfold! vector-unfold-right! vector->list reverse-vector->list list->vector
          reverse-list->vector vector->string string->vector))

(define-library (srfi 151)
  (export bitwise-not bitwise-and bitwise-ior bitwise-xor bitwise-eqv bitwise-nand bitwise-nor
          bitwise-andc1 bitwise-andc2 bitwise-orc1 bitwise-orc2 arithmetic-shift bit-count
          integer-length bitwise-if bit-set? copy-bit bit-swap any-bit-set? every-bit-set?
          first-set-bit bit-field bit-field-any? bit-field-every? bit-field-clear bit-field-set
          bit-field-replace bit-field-replace-same bit-field-rotate bit-field-reverse bits->list
          list->bits bits->vector vector->bits bits bitwise-fold bitwise-for-each bitwise-unfold
          make-bitwise-generator))
