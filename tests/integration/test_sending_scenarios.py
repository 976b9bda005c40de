"""Runs smaller versions of the programs in bench/sending, which check their results."""

import pytest

from harness import IS_SANITIZED


def run_scenario(cluster, program, *arguments):
    return cluster.run_client("run", "--threads", 2, f"bench/sending/{program}", "--", *arguments,
                              "--check-memory", int(not IS_SANITIZED)).stdout


@pytest.mark.parametrize(("scenario", "node_count", "expected_figure"), [
    ("twenty", 1, "first send"),
    ("closures", 3, "received per node"),
    ("broadcast", 8, "sent by the sender"),
    ("servers", 1, "received in 20 rounds"),
    ("kills", 1, "peak resident growth"),
    ("writes", 1, "first write"),
    ("writers", 1, "spawn, write and reply"),
    ("list", 1, "send and sum"),
])
def test_large_graph(alate, scenario, node_count, expected_figure):
    output = run_scenario(alate.start_cluster(node_count), "large_graph.scm", scenario,
                          "--megabytes", 4, "--closures", 600, "--servers", 50, "--kills", 12,
                          "--list-length", 300000)
    assert expected_figure in output


@pytest.mark.parametrize(("scenario", "node_count", "expected_figure"), [
    ("exchange", 6, "checked exchanges: 180"),
    ("symbols", 2, "symbol-count growth"),
    ("redefinitions", 2, "code-bytes growth"),
])
def test_symbols_and_code(alate, scenario, node_count, expected_figure):
    output = run_scenario(alate.start_cluster(node_count), "symbols_and_code.scm", scenario,
                          "--rounds", 30, "--symbols", 100000, "--redefinitions", 2000)
    assert expected_figure in output


def test_transfer_to_a_paused_node_fails_explicitly_and_then_recovers(alate):
    cluster = alate.start_cluster(2)
    repl = cluster.start_repl()
    repl.evaluate("""
        (define (serve) (recv (('call from data) (reply from (vector-length data)))) (serve))
        (define servers (map (lambda (node) (spawn node serve)) (nodes)))
        (for-each (lambda (server) (call server #())) servers)
        (define data (make-vector 500000 0))
        (define (try-call server) (guard (e ((node-down-error? e) 'down)) (call server data)))""")
    cluster.pause_node("n0")
    # n1 is told to fetch the chunks from n0, and must fall back to the client.
    assert repl.evaluate("""(begin (try-send (car servers) data)
                                   (map try-call (reverse servers)))""") == "(500000 down)"
    cluster.resume_node("n0")
    assert repl.evaluate("""(let retry ()
                              (let ((result (try-call (car servers))))
                                (if (eq? result 'down) (begin (sleep 0.1) (retry)) result)))
                         """) == "500000"


def test_procedures_in_a_moved_graph_follow_redefinitions(cluster):
    repl = cluster.start_repl()
    repl.evaluate("""
        (define rate 2)
        (define (scale x) (* x rate))
        (define (price x) (scale x))
        (define pricers (make-vector 300000 price))
        (define (use-pricer) (list (eq? (vector-ref pricers 9) price) ((vector-ref pricers 9) 10)))
        (define (use-everywhere) (list (await (async use-pricer)) (use-pricer)))""")
    assert repl.evaluate("(use-everywhere)") == "((#t 20) (#t 20))"
    assert repl.evaluate("(define rate 3) (use-everywhere)") == "((#t 30) (#t 30))"
    assert repl.evaluate("(define (scale x) (+ x rate)) (use-everywhere)") == "((#t 13) (#t 13))"
    repl.evaluate("(set! rate 4)")
    repl.wait_for_error("box")


@pytest.mark.parametrize("expression", ["(freeze data)", "(begin (send (self) data) (recv))"])
def test_retained_segments_end_in_a_limit_error(alate, expression):
    assert alate.evaluate(f"""
        (define data (make-vector 200000 0))
        (define (retain-copies copies) (retain-copies (cons {expression} copies)))
        (define outcome (guard (e ((limit-error? e) 'limit)) (retain-copies '())))
        (collect-garbage)
        (do ((index 0 (+ index 1))) ((= index 20) outcome) {expression})
        """, "--max-memory", "128M") == "limit"
