"""Tests the node collector and the collection of cycles that span nodes."""

import pytest

from harness import IS_SANITIZED, wait_until

RING_DEFINITIONS = """
    (define (make-link node next) (await (async node (lambda () (box (cons node next))))))
    (define (make-ring)
      (let ((last-link (make-link 'n2 #f)))
        (let ((ring (make-link 'n0 (make-link 'n1 last-link))))
          (await (async 'n2 (lambda () (set-box! last-link (cons 'n2 ring)))))
          ring)))
    (define (read-ring link count)
      (if (zero? count)
          '()
          (let ((content (unbox link)))
            (cons (car content) (read-ring (cdr content) (- count 1))))))"""


def count_exported_objects(cluster):
    return int(cluster.evaluate("""
        (define (count-exports) (collect-garbage) (cdr (assq 'exported-objects (node-stats))))
        (apply + (map (lambda (node) (await (async node count-exports))) (nodes)))"""))


@pytest.mark.parametrize("seed", [1, 2])
def test_model_in_stress_mode(alate, seed):
    alate.environment["ALATE_COLLECTOR"] = "stress"
    step_count = 60 if IS_SANITIZED else 400
    result = alate.start_cluster(3).run_client("run", "tests/scheme/model/main.scm", "--", seed,
                                               step_count, timeout=500)
    assert result.stdout.startswith(f"seed {seed} passed")


def test_only_unreachable_cycles_are_freed(cluster):
    repl = cluster.start_repl()
    repl.evaluate(RING_DEFINITIONS + "(define ring (make-ring))")
    cluster.evaluate(RING_DEFINITIONS + """
        (for-each (lambda (index) (make-ring)) (iota 20))
        (let ((ring (make-ring)))
          (call (spawn-daemon 'n1 (lambda ()
                                    (register! 'holder (self))
                                    (let loop ()
                                      (recv (('call from _) (reply from ring) (loop))))))
                'get))""")
    wait_until(lambda: count_exported_objects(cluster) <= 6, timeout=120)
    assert count_exported_objects(cluster) == 6

    assert repl.evaluate("(read-ring ring 4)") == "(n0 n1 n2 n0)"
    assert repl.evaluate("(read-ring (call (whereis 'holder 'n1) 'get) 4)") == "(n0 n1 n2 n0)"
    repl.evaluate("(kill (whereis 'holder 'n1))")
    repl.close()
    wait_until(lambda: count_exported_objects(cluster) == 0, timeout=120)


def test_cycle_through_a_live_client_is_freed(cluster):
    repl = cluster.start_repl()
    repl.evaluate(RING_DEFINITIONS + """
        (let ((local-link (box #f)))
          (set-box! local-link (make-link 'n0 (make-link 'n1 local-link))))""")

    def is_cycle_freed():
        repl.evaluate("(collect-garbage)")
        return count_exported_objects(cluster) == 0

    wait_until(is_cycle_freed, timeout=120)


CYCLE_SOURCES = {
    "read-by-every-server": """
        (define ring (make-ring))
        (for-each (lambda (node) (await (async node (lambda () (read-ring ring 3))))) (nodes))""",
    "one-cell": """
        (define link (make-link 'n0 #f))
        (await (async 'n0 (lambda () (set-box! link (cons 'n0 link)))))
        (await (async 'n1 (lambda () (read-ring link 2))))""",
    "task-result": """
        (define link (make-link 'n0 #f))
        (await (async 'n1 (lambda ()
                            (set-box! link (async 'n2 (lambda () (list link))))
                            (await (unbox link)))))""",
}


@pytest.mark.parametrize("source", CYCLE_SOURCES.values(), ids=CYCLE_SOURCES)
def test_cycle_is_freed_after_its_client_exits(cluster, source):
    cluster.evaluate(RING_DEFINITIONS + source)
    wait_until(lambda: count_exported_objects(cluster) == 0, timeout=90)


def test_cycle_that_a_drain_has_moved_is_freed(cluster):
    cluster.evaluate(RING_DEFINITIONS + """
        (call (spawn-daemon 'n1 (lambda ()
                                  (register! 'holder (self))
                                  (let loop ((ring (make-ring)))
                                    (recv (('call from _) (reply from (read-ring ring 4))))
                                    (loop ring))))
              'read)""")
    cluster.run_client("drain", "n0")
    assert cluster.evaluate("(call (whereis 'holder 'n1) 'read)") == "(n0 n1 n2 n0)"
    cluster.run_client("undrain", "n0")
    cluster.evaluate("(kill (whereis 'holder 'n1))")
    wait_until(lambda: count_exported_objects(cluster) == 0, timeout=90)
