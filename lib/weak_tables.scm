;;; An entry whose key has cluster-wide identity is at the table's home. For any other key, the
;;; process that made the table keeps a list of (table token . value) while the key lives.

;; Returns the value of `key` in the weak table `table`, or `default`.
(define (weak-table-ref table key #!optional default)
  (if (%cluster-identity? key)
      (let ((found (%weak-table-look-up table key)))
        (if (pair? found) (car found) default))
      (let ((entry (assq table (%weak-key-entries table key))))
        (if entry (cddr entry) default))))

;; Associates `key` with `value`. Under a key with cluster-wide identity, a table that has been sent
;; keeps a read-only copy of `value`. Only the process that made the table may use other keys.
(define (weak-table-set! table key value)
  (if (%cluster-identity? key)
      (%weak-table-insert! table key value)
      (let* ((entries (%weak-key-entries table key))
             (entry (assq table entries)))
        (if entry
            (set-cdr! (cdr entry) value)
            (let ((token (%weak-table-add-token! table)))
              (%set-weak-key-entries! key (cons (cons table (cons token value)) entries)))))))

;; Removes the entry of `key`, if there is one.
(define (weak-table-delete! table key)
  (if (%cluster-identity? key)
      (%weak-table-remove! table key)
      (let* ((entries (%weak-key-entries table key))
             (entry (assq table entries)))
        (when entry
          (%weak-table-remove! table (cadr entry))
          (%set-weak-key-entries! key (delete entry entries eq?))))))
