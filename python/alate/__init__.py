"""Evaluates Scheme on an Alate cluster, and converts values in both directions.

    with alate.connect("host:7400") as session:
        session.load("model.scm")
        report = session.call("compute-var", positions_frame, 0.99)
"""

from ._session import Session, connect, start
from ._types import Error, Handle, Symbol

__all__ = ["Error", "Handle", "Session", "Symbol", "connect", "start"]
__version__ = "0.4.0"
