# PY1, docs/python.md: an Arrow column of lists of strings converts, also in the layout string_view,
# which Polars exports, and with a null. The control has the layout string.
# case: severity=3 timeout=40
import os
import subprocess

from harness import ALATE, IS_CONTROL, check_equal

result = subprocess.run([os.environ["DATA_PYTHON"], "-c", f"""
import alate, pyarrow
element_type = pyarrow.{"string" if IS_CONTROL else "string_view"}()
with alate.start(executable={ALATE!r}) as session:
    print(session.call("values", pyarrow.array([["fx"], None], pyarrow.list_(element_type))))
"""], env={**os.environ, "PYTHONPATH": "python"}, text=True, stdout=subprocess.PIPE)
check_equal("the lists", "[['fx'], False]", result.stdout.strip())
