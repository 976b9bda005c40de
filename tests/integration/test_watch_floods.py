"""Links and monitors count toward the watcher's share, so no flood of them harms another client."""

import random
import time

import pytest

from harness import wait_until

NODES = ("n0", "n1")
# Half of the largest share of 32 MB holds 52,428 watches.
MAX_MEMORY = "32M"
START_TARGETS = """
    (define (serve-calls)
      (recv (('call from size) (reply from (vector-length (make-vector size 0))))
            (('exit _ _) #f))
      (serve-calls))
    (define (start-target node)
      (let ((pid (spawn node (lambda () (trap-exits! #t) (group-join! 'targets) (serve-calls)))))
        (call pid 0)
        pid))
    (define targets (map start-target '(n0 n0 n1)))
    (for-each (lambda (name pid) (register! name pid)) '(t0 t1 t2) targets)
    (current-node)"""


def connect_to_targets(cluster, owner_node, user):
    client = cluster.start_repl("--user", user, "--threads", 2)
    client.evaluate(f"""
        (define targets (map (lambda (name) (whereis name '{owner_node})) '(t0 t1 t2)))""")
    return client


@pytest.fixture
def scenario(alate):
    """The cluster, the client that owns three targets, and a function that connects another."""
    cluster = alate.start_cluster(len(NODES), "--max-memory", MAX_MEMORY)
    owner = cluster.start_repl("--user", "owner")
    owner_node = owner.evaluate(START_TARGETS).split()[-1]
    return cluster, owner, lambda user: connect_to_targets(cluster, owner_node, user)


def generate_flood(generator):
    """Returns a form that starts processes which link to or monitor the targets."""
    target = f"(list-ref targets {generator.randrange(3)})"
    if generator.random() < 0.25:
        process_count, watch = 60_000, f"(link {target})"
    else:
        process_count = generator.choice([1, 30, 1000])
        target = generator.choice([target, "(list-ref targets (modulo count 3))"])
        watch = f"""(do ((count 0 (+ count 1))) ((= count {200_000 // process_count}))
                      (monitor {target}))"""
    node = generator.choice(["", "", *(f"'{node}" for node in NODES)]) * (process_count < 2000)
    return f"""(do ((index 0 (+ index 1))) ((= index {process_count}))
                 (spawn {node} (lambda () {watch} (recv ('stop #f)))))"""


@pytest.mark.parametrize("seed", range(4))
def test_random_floods_never_harm_another_client(scenario, seed):
    generator = random.Random(seed)
    cluster, owner, connect = scenario
    bystander = connect("bystander")
    flooders = [connect(f"flooder{index}") for index in range(2)]
    round_count = 4
    for _ in range(round_count):
        flooder, paused_node = generator.choice(flooders), generator.choice([None, *NODES])
        if paused_node:
            cluster.pause_node(paused_node)
        flooder.send_input(generate_flood(generator))
        if paused_node:
            time.sleep(0.5)
            cluster.resume_node(paused_node)
        flooder.evaluate("")
        bystander.evaluate("(for-each monitor targets)")
        owner.evaluate(f"(migrate! (list-ref targets {generator.randrange(3)}) "
                       f"'{generator.choice(NODES)})")
        assert owner.evaluate("(map (lambda (pid) (call pid 1000)) targets)") == (
            "(1000 1000 1000)"), owner.get_errors()

    for flooder in flooders:
        flooder.close()
    count_watches = """(map (lambda (pid)
                              (let ((info (process-info pid)))
                                (length (append (cdr (assq 'links info))
                                                (cdr (assq 'monitored-by info))))))
                            targets)"""
    expected_counts = f"({round_count} {round_count} {round_count})"
    wait_until(lambda: owner.evaluate(count_watches) == expected_counts)
    owner.evaluate("(for-each kill targets)")
    assert bystander.evaluate(f"""
        (list (count (lambda (_) (recv (('down _ _ 'killed) #t) (after 30 #f)))
                     (iota {3 * round_count}))
              (recv (message message) (after 0.1 'empty)))""") == f"({3 * round_count} empty)"
    assert (owner.get_errors(), bystander.get_errors()) == ("", "")


@pytest.mark.parametrize("watch", ["link", "monitor"])
@pytest.mark.parametrize("node", ["#f", "'n0"])
def test_each_watch_that_follows_a_limit_error_raises_again(scenario, watch, node):
    _, _, connect = scenario
    assert connect("flooder").evaluate(f"""
        (define (try-watching procedure)
          (guard (raised ((limit-error? raised) 'refused)) (procedure) (sleep 10) 'accepted))
        (define (flood-target count)
          (try-watching (lambda () (for-each monitor (make-list count (car targets))))))
        (define (exhaust-and-retry)
          (assert (eq? (flood-target 60000) 'refused))
          ;; The share may have been below its maximum at the moment of that refusal.
          (assert (eq? (flood-target 20000) 'refused))
          (map (lambda (_) (try-watching (lambda () ({watch} (cadr targets))))) (iota 3)))
        (define (list-results)
          (let ((results (exhaust-and-retry)) (info (process-info (self))))
            (list results
                  (memv (cadr targets)
                        (append (cdr (assq 'links info)) (cdr (assq 'monitors info))))
                  (recv (message message) (after 0 'empty)))))
        (if {node} (await (async {node} list-results)) (list-results))
        """) == "((refused refused refused) #f empty)"


def test_floods_of_several_clients_do_not_prevent_a_migration(scenario):
    _, owner, connect = scenario
    for index in range(3):
        connect(f"flooder{index}").evaluate("""
            (for-each (lambda (pid)
                        (guard (raised ((limit-error? raised) #f))
                          (for-each monitor (make-list 60000 pid))
                          (sleep 10)))
                      (cdr targets))""")
    assert owner.evaluate("(migrate! (caddr targets) 'n0) (node-of (caddr targets))").endswith("n0")


def test_watches_that_do_not_fit_after_a_migration_raise_in_the_watcher(scenario):
    _, owner, connect = scenario
    watcher = connect("watcher")
    watcher.evaluate("""
        (for-each (lambda (pid) (for-each (lambda (_) (monitor pid)) (iota 40000)) (call pid 0))
                  (cdr targets))""")
    assert watcher.get_errors() == ""
    assert watcher.evaluate("""
        (guard (raised ((limit-error? raised) 'refused))
          (spawn (lambda () (migrate! (caddr targets) 'n0)))
          (recv (message message) (after 30 'accepted)))""") == "refused"
    assert owner.evaluate("(list (call (caddr targets) 1) (node-of (caddr targets)))") == "(1 n0)"


def test_exit_messages_of_links_do_not_end_a_target_that_receives_them_late(scenario):
    """The reasons take 27 MB in all. The flooder pays for them until the target examines them."""
    _, owner, connect = scenario
    owner.evaluate("""
        (define is-released (await (async 'n1 (lambda () (box #f)))))
        (define parent (self))
        (define (serve-after-release)
          (trap-exits! #t)
          (send parent 'started)
          (do () ((unbox is-released)) (sleep 0.1))
          (serve-calls))
        (define late-target (spawn 'n1 serve-after-release))
        (recv)
        (register! 'late-target late-target)""")
    flooder = connect("flooder")
    flooder.evaluate(f"""
        (define target (whereis 'late-target '{owner.evaluate("(current-node)")}))
        (define (link-and-exit) (link target) (process-exit (make-vector 100 0)))
        (do ((index 0 (+ index 1))) ((= index 30000)) (spawn-monitor link-and-exit) (recv))""")
    watch_target = "(for-each monitor (make-list 10000 target))"
    assert flooder.evaluate(f"""
        (guard (raised ((limit-error? raised) 'refused))
          {watch_target}
          (sleep 30))""") == "refused"
    assert owner.evaluate("(set-box! is-released #t) (call late-target 1)") == "1"
    assert flooder.evaluate(f"{watch_target} (call target 1)") == "1"
    assert (owner.get_errors(), flooder.get_errors()) == ("", "")
