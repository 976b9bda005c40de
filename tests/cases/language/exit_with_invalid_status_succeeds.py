# The exit status is 0 only on success. An argument of `exit` other than 0 or #t gives a
# nonzero status, its own or that of an error.
# case: severity=1
from harness import IS_CONTROL, check_equal, run_alate

arguments = ["2", "#f"] if IS_CONTROL else ["2.0", "'failed", '"no prices"']
check_equal("the arguments of exit that give status 0", [],
            [argument for argument in arguments
             if run_alate("eval", f"(exit {argument})").returncode == 0])
