# A feed that retires its old names can publish indefinitely. In 0.3.0 tombstones are never freed,
# so its user is refused permanently with no dataset stored. Long names shorten the case: with short
# ones, the largest share lasts for about 2 million. The control puts fewer.
# case: timeout=120 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

WRITER_COUNT = 100
VERSION_COUNT = 10 if IS_CONTROL else 500

cluster = Cluster("a", max_memory="128M", has_namespaces=True)
feed = cluster.connect_client("feed")
feed.run_setup(f"""
  (define padding (make-string 800 #\\x))
  (define (publish-versions writer)
    (do ((version 0 (+ version 1))) ((= version {VERSION_COUNT}))
      (dataset-put! (list writer version padding) version)
      (dataset-drop! (list writer version padding))))
  (let ((parent (self)))
    (do ((writer 0 (+ writer 1))) ((= writer {WRITER_COUNT}))
      (spawn (lambda () (send parent (capture-error (publish-versions writer))))))
    (do ((writer 0 (+ writer 1))) ((= writer {WRITER_COUNT})) (recv)))""", timeout=100)
if not IS_CONTROL:
    feed.run_setup(
        f"(for-each (lambda (writer) (dataset-retire! (list writer))) (iota {WRITER_COUNT}))")
time.sleep(3)
check_equal("the number of datasets", "0", feed.evaluate_source("(length (datasets))"))
check_equal("the next put", "stored",
            feed.evaluate_source("(capture-error (dataset-put! 'prices 1) 'stored)"))
