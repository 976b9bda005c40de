"""Compares vectorized loops with the interpreter, and checks which loops are vectorized."""

import os

import pytest

from random_loops import generate_loop_program

SEED_COUNT = int(os.environ.get("ALATE_RANDOM_PROGRAM_COUNT", 24))
INTERPRETER = {"ALATE_NATIVE": "off"}
EAGER = {"ALATE_NATIVE": "eager", "ALATE_LOOPS": "eager"}
MODES = [
    {"ALATE_LOOPS": "off"},
    {},
    {"ALATE_LOOPS": "eager"},
    EAGER,
    {**EAGER, "ALATE_LOOP_ISA": "avx2"},
    {**EAGER, "ALATE_LOOP_ISA": "baseline"},
    {**EAGER, "ALATE_LOOP_EXECUTOR": "interpreter"},
]


def run_source(alate, source, mode, *options):
    path = alate.create_path("program.scm")
    path.write_text(source)
    alate.environment.update({"ALATE_NATIVE": "on", "ALATE_LOOPS": "on", "ALATE_LOOP_ISA": "",
                              "ALATE_LOOP_EXECUTOR": "", "ALATE_LOOP_LOG": "decisions", **mode})
    return alate.run_command("run", *options, path, timeout=500)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_loops_print_the_same_in_every_mode(alate, seed):
    source = generate_loop_program(seed)
    expected = run_source(alate, source, INTERPRETER).stdout.splitlines()
    assert 0 < sum("(error" in line for line in expected) < len(expected) / 2
    for mode in MODES:
        result = run_source(alate, source, mode)
        assert result.stdout.splitlines() == expected, mode
        if mode == EAGER:
            vectorized_loops = {line.split(":")[0] for line in result.stderr.splitlines()
                                if line.startswith("loop in lambda") and ": vectorized" in line}
            assert len(vectorized_loops) >= 20
