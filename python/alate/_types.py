"""The Python types that stand for Scheme's errors, symbols and other values."""

from collections import deque
from dataclasses import dataclass
from typing import NoReturn


class Error(Exception):
    """A Scheme error, or the failure of a session.

    `backtrace` has a line per frame, innermost first. `node` is the name of the node that raised
    the error, and is empty if the session has failed. `str()` gives the REPL's whole report.
    """

    def __init__(self, message: str, report: str = "", backtrace: str = "", node: str = "") -> None:
        super().__init__(report or message)
        self.message = message
        self.backtrace = backtrace
        self.node = node


@dataclass(frozen=True, order=True)
class Symbol:
    name: str

    def __str__(self) -> str:
        return self.name

    def __repr__(self) -> str:
        return f"Symbol({self.name!r})"


class Handle:
    """A value that stays in its session. Scheme keeps it until the Handle is collected."""

    def __init__(self, number: int, text: str, released_numbers: deque[int]) -> None:
        self._number = number
        self._text = text
        self._released_numbers = released_numbers

    def __del__(self) -> None:
        self._released_numbers.append(self._number)

    def __repr__(self) -> str:
        return f"<alate.Handle {self._text}>"

    def __copy__(self) -> "Handle":
        return self

    def __deepcopy__(self, memo: object) -> "Handle":
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError("an alate.Handle is valid only in its session, and cannot be pickled")
