;; `take-right` raises on a circular list.
;; case: severity=3 timeout=20
(exit (guard (raised ((error-object? raised) #t)) (take-right (circular-list 1 2 3) 1) #f))
