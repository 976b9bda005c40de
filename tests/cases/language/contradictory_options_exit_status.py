# The exit status is 2 on bad usage. The control passes an unknown option.
# case: severity=3
from harness import IS_CONTROL, check_equal, run_alate

options = ["--unknown"] if IS_CONTROL else ["--nodes=1", "--connect=127.0.0.1:9"]
check_equal("the exit status", 2, run_alate("eval", *options, "1").returncode)
