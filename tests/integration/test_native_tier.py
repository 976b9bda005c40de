"""Compares the native tier with the interpreter, and checks its resource bounds."""

import os
from pathlib import Path

import pytest

from harness import IS_SANITIZED, REPOSITORY_ROOT, wait_until
from random_library_calls import generate_library_program
from random_programs import generate_program

SEED_COUNT = int(os.environ.get("ALATE_RANDOM_PROGRAM_COUNT", 24))
SCHEME_TESTS = sorted(str(path.relative_to(REPOSITORY_ROOT))
                      for path in (REPOSITORY_ROOT / "tests/scheme").rglob("*_test.scm"))


def run_in_mode(alate, mode, *arguments):
    alate.environment["ALATE_NATIVE"] = mode
    return alate.run_command("run", *arguments, timeout=500).stdout.splitlines()


def write_program(alate, source):
    path = alate.create_path("program.scm")
    path.write_text(source)
    return path


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_program_prints_the_same_in_every_mode(alate, seed):
    path = write_program(alate, generate_program(seed))
    expected = run_in_mode(alate, "off", path)
    assert sum(not line.startswith("(") for line in expected) > len(expected) / 3
    assert run_in_mode(alate, "on", path) == expected
    assert run_in_mode(alate, "eager", path) == expected
    alate.environment["ALATE_NATIVE_CACHE_KIB"] = "700"
    assert run_in_mode(alate, "eager", path) == expected


@pytest.mark.parametrize("seed", range(SEED_COUNT // 6))
def test_random_library_calls_print_the_same_in_every_mode(alate, seed):
    path = write_program(alate, generate_library_program(seed))
    expected = run_in_mode(alate, "off", path)
    assert sum(not line.startswith('("') for line in expected) > len(expected) / 3
    assert run_in_mode(alate, "on", path) == expected
    assert run_in_mode(alate, "eager", path) == expected


@pytest.mark.parametrize("mode", ["off", "eager"])
@pytest.mark.parametrize("path", SCHEME_TESTS)
def test_scheme_test_passes_in_the_other_modes(alate, path, mode):
    options = ["--nodes", 3] if path.startswith("tests/scheme/cluster/") else []
    run_in_mode(alate, mode, *options, path)


def test_invalid_mode_is_reported(alate):
    alate.environment["ALATE_NATIVE"] = "fast"
    result = alate.run_command("eval", "1", check=False)
    assert result.returncode != 0
    assert "ALATE_NATIVE must be on, eager or off" in result.stderr


def test_perf_map_names_procedures(alate):
    alate.environment.update(ALATE_NATIVE="on", ALATE_PERF_MAP="1")
    path = write_program(alate, "(define (count-down n) (if (> n 0) (count-down (- n 1))))"
                                "(count-down 100000)")
    process = alate.start_process("run", path)
    assert process.wait(60) == 0
    map_path = Path(f"/tmp/perf-{process.pid}.map")
    text = map_path.read_text()
    map_path.unlink()
    assert f"count-down {path}:1" in text


def test_code_memory_is_bounded_and_reclaimed(alate):
    cache_size = 4 << 20
    alate.environment.update(ALATE_NATIVE="on", ALATE_NATIVE_CACHE_KIB=str(cache_size >> 10))
    repl = alate.start_repl()
    repl.evaluate("""
        (define (get-size) (cdr (assq 'native-code-bytes (node-stats))))
        (define (run-version version)
          (let ((sum (eval `(do ((i 0 (+ i 1)) (sum 0 (+ sum ,version))) ((= i 500) sum))
                           (interaction-environment))))
            (if (= sum (* 500 version)) (get-size) (error "wrong sum" sum))))""")
    peak_size = int(repl.evaluate("(apply max (map run-version (iota 8000)))", timeout=300))
    # Three discarded caches may await the node collector.
    assert cache_size / 4 < peak_size < 4 * cache_size
    wait_until(lambda: int(repl.evaluate("(get-size)")) < cache_size / 3, timeout=120)


def test_deep_recursion_returns(alate):
    source = "(define (count n) (if (= n 0) 0 (+ 1 (count (- n 1))))) (count 10000000)"
    assert alate.evaluate(source) == "10000000"


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer multiplies the 2 GiB of frames")
def test_endless_recursion_raises_at_the_frame_limit(alate):
    path = write_program(alate, """
        (define (recurse) (+ 1 (recurse)))
        (guard (error ((limit-error? error) (display (error-object-message error)))) (recurse))""")
    assert run_in_mode(alate, "on", "--max-memory", "32G", path) == [
        "the recursion is deeper than the limit of 2 GiB of stack frames"]
