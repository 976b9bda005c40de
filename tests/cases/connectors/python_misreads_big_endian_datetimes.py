# PY1: a datetime64 array arrives as its text, in either byte order. The control has the native one.
# case: severity=1 timeout=40
import os
import subprocess

from harness import ALATE, IS_CONTROL, check_equal

result = subprocess.run([os.environ["DATA_PYTHON"], "-c", f"""
import alate, numpy
days = numpy.array(["2027-01-08", "2027-01-09"], "{'<' if IS_CONTROL else '>'}M8[ns]")
with alate.start(executable={ALATE!r}) as session:
    print(*session.call("values", days))
"""], env={**os.environ, "PYTHONPATH": "python"}, text=True, stdout=subprocess.PIPE, check=True)
check_equal("the days", "2027-01-08 2027-01-09", result.stdout.strip())
