# PY4: Python's collector keeps working after it has finalized an unclosed session in the thread
# that copies that session's output.
# case: severity=2 timeout=50
import os
import subprocess

from harness import ALATE, IS_CONTROL, check_equal

result = subprocess.run([os.environ["DATA_PYTHON"], "-c", f"""
import contextlib, gc, io, time, weakref
import alate

class Book:
    def __init__(self, session):
        self.session = session
        self.callback = self.__init__  # A reference cycle.

class Log(io.TextIOBase):
    records = []
    def write(self, text):
        self.records.append([time.time(), text])

gc.collect()
with contextlib.redirect_stdout(Log()):
    book = Book(alate.start(threads=1, executable={ALATE!r}))
    book.session.evaluate('(spawn (lambda () (do () (#f) (display "tick") (sleep 0.001))))')
    if {IS_CONTROL}:
        book.session.close()
    del book
    time.sleep(10)
reference = weakref.ref(Book(None))
gc.collect()
print(reference() is None)
"""], env={**os.environ, "PYTHONPATH": "python"}, text=True, stdout=subprocess.PIPE, check=True)
check_equal("whether a later cycle is collected", "True", result.stdout.split("tick")[-1].strip())
