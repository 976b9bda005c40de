# PY1, docs/python.md: a list that contains one sublist twice arrives as two copies of it. A
# lattice of such lists takes time and memory that double with each level: 11 s for 20 levels.
# Cause: the encoding of src/data/python/exchange.h has no reference to an earlier container.
# The control passes a handle, which stays one object.
# case: severity=3 timeout=40
import os
import subprocess

from harness import ALATE, IS_CONTROL, check_equal

result = subprocess.run([os.environ["DATA_PYTHON"], "-c", f"""
import alate
with alate.start(executable={ALATE!r}) as session:
    node = session.evaluate("(cons 1 2)") if {IS_CONTROL} else [1, 2]
    print(session.call(session.evaluate("(lambda (nodes) (apply eq? nodes))"), [node, node]))
"""], env={**os.environ, "PYTHONPATH": "python"}, text=True, stdout=subprocess.PIPE, check=True)
check_equal("whether the sublist is one object", "True", result.stdout.strip())
