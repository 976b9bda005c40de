# Without a quorum, a put, a submission, a drop, a listing and a lookup raise node-down within 5 s
# of their start (docs/storage.md), also when every server stops at once.
# case: severity=3
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal

for signal_number in (signal.SIGSTOP, signal.SIGKILL):
    cluster = Cluster("abc", node_count=2, has_namespaces=True)
    client = cluster.connect_client()
    client.run_setup("""
      (dataset-put! 'rate 0.031)
      (job-submit 'report (lambda () (sleep 100)))
      (define prices (make-f64vector 1000000 1.0))
      (define operations
        `((small-put ,(lambda (name) (dataset-put! name 1)))
          (large-put ,(lambda (name) (dataset-put! name prices)))
          (small-submission ,(lambda (name) (job-submit name (lambda () 1))))
          (large-submission ,(lambda (name) (job-submit name (lambda () (mean prices)))))
          (drop ,(lambda (name) (dataset-drop! 'rate)))
          (cancellation ,(lambda (name) (job-cancel! 'report)))
          (lookup ,dataset-ref)
          (dataset-listing ,(lambda (name) (datasets)))
          (job-listing ,(lambda (name) (jobs)))))
      (define parent (self))
      (define (start-operation operation start-delay)
        (spawn (lambda ()
                 (sleep start-delay)
                 (let ((name (list (car operation) start-delay)) (start-time (current-second)))
                   (capture-error ((cadr operation) name))
                   (send parent (cons (- (current-second) start-time) name))))))""")
    send_signal([] if IS_CONTROL else cluster.get_pids("abc"), signal_number)
    check_equal(f"operations over 5 s after {signal_number.name}", "()", client.evaluate_source("""
      (let ((pids (append-map (lambda (start-delay)
                                (map (lambda (operation) (start-operation operation start-delay))
                                     operations))
                              '(0 2 4))))
        (filter (lambda (result) (> (car result) 5)) (map (lambda (pid) (recv)) pids)))"""))
    if signal_number == signal.SIGSTOP:
        cluster.kill_machines("abc")
