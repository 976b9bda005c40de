"""`python -m alate` runs the package's `alate` executable."""

import os
import sys

from ._client import find_executable

executable = find_executable()
os.execv(executable, [executable, *sys.argv[1:]])
