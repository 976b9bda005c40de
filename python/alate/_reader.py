"""Decodes Scheme values."""

import importlib
import math
import mmap
from collections import deque
from collections.abc import Hashable
from fractions import Fraction
from typing import Any

import numpy

from . import _format as wire
from ._format import Array
from ._types import Handle, Symbol


def _make_key(value: Any) -> Hashable:
    if isinstance(value, list):
        return tuple(map(_make_key, value))
    if not isinstance(value, Hashable):
        raise TypeError(f"a key of the hash table is a {type(value).__name__}, which a dict "
                        "cannot have")
    return value


class Reader:
    """Reads one reply from the start of `buffer`. No result refers to the buffer."""

    def __init__(self, buffer: mmap.mmap, released_numbers: deque[int]) -> None:
        buffer.seek(0)
        self._buffer = buffer
        self._released_numbers = released_numbers

    def _read_count(self) -> int:
        return int.from_bytes(self._buffer.read(8), "little")

    def read_text(self) -> str:
        return self._buffer.read(self._read_count()).decode(errors="replace")

    def read_value(self) -> Any:
        tag = self._buffer.read_byte()
        if tag == wire.FLOAT:
            return wire.FLOAT_FIELD.unpack(self._buffer.read(8))[0]
        if tag == wire.INTEGER:
            return int.from_bytes(self._buffer.read(8), "little", signed=True)
        if tag in (wire.FALSE, wire.TRUE):
            return tag == wire.TRUE
        if tag == wire.STRING:
            return self.read_text()
        if tag == wire.LIST:
            return self._read_list()
        if tag == wire.SYMBOL:
            return Symbol(self.read_text())
        if tag == wire.ARRAY:
            return self._read_array()
        if tag == wire.HANDLE:
            return Handle(self._read_count(), self.read_text(), self._released_numbers)
        if tag == wire.HASH_TABLE:
            return self._read_dict()
        if tag == wire.RATIONAL:
            terms = [int(term, 16) for term in self.read_text().split("/")]
            return terms[0] if len(terms) == 1 else Fraction(terms[0], terms[1])
        if tag == wire.TABLE:
            return self._read_table()
        if tag == wire.VALUES:
            return tuple(self._read_list()) or None
        assert tag == wire.UNSPECIFIED
        return None

    def _read_elements(self, element_type: Any, length: int) -> Array:
        elements: Array = numpy.frombuffer(self._buffer, element_type, length,
                                           self._buffer.tell()).copy()
        self._buffer.seek(elements.nbytes, 1)
        return elements

    def _read_array(self) -> Array | bytes | list[Any]:
        """A matrix is a list of rows."""
        element_type = wire.ELEMENT_TYPES[self._buffer.read_byte()]
        shape = [self._read_count() for _ in range(self._read_count())]
        array = self._read_elements(element_type, math.prod(shape)).reshape(shape)
        if element_type == numpy.uint8:
            return array.tobytes() if array.ndim == 1 else list(map(bytes, array))
        return array if array.ndim == 1 else list(array)

    def _read_sequence_header(self) -> tuple[Any, ...]:
        return wire.SEQUENCE_HEADER.unpack(self._buffer.read(wire.SEQUENCE_HEADER.size))

    def _read_sequence(self, length: int, layout: int) -> tuple[Array | list[Any], Array | None]:
        """Returns the elements, and for a packed layout the indexes of the missing ones."""
        if layout == wire.VALUE_LAYOUT:
            return [self.read_value() for _ in range(length)], None
        elements: Array | list[Any]
        if layout == wire.STRING_LAYOUT:
            elements = self.read_text().split("\0")
        else:
            is_float = layout == wire.FLOAT_LAYOUT
            elements = self._read_elements(numpy.float64 if is_float else numpy.int64, length)
        missing_count = self._read_count()
        return elements, self._read_elements(numpy.int64, missing_count) if missing_count else None

    def _read_list(self) -> list[Any]:
        elements, _ = self._read_sequence(*self._read_sequence_header())
        return elements if isinstance(elements, list) else list(elements.tolist())

    def _read_dict(self) -> dict[Any, Any]:
        keys, values = self._read_list(), self._read_list()
        result = {}
        for index, key in enumerate(map(_make_key, keys)):
            if key in result:
                raise ValueError(f"two keys of the hash table are equal in Python: {key!r}")
            result[key] = values[index]
        return result

    def _read_table(self) -> Any:
        pandas = importlib.import_module("pandas")
        columns = {}
        for _ in range(self._read_count()):
            name = self.read_text()
            columns[name] = self._read_column(pandas)
        return pandas.DataFrame(columns, copy=False)

    def _read_column(self, pandas: Any) -> Any:
        length, layout = self._read_sequence_header()
        if layout != wire.DICTIONARY_LAYOUT:
            return _make_series(pandas, *self._read_sequence(length, layout))
        entries = pandas.Series([*self._read_list(), None])  # The index -1 selects None.
        indexes = self._read_elements(numpy.int32, length)
        return pandas.Series(entries.array.take(indexes), dtype=entries.dtype)


def _make_series(pandas: Any, elements: Array | list[Any], missing_indexes: Array | None) -> Any:
    if missing_indexes is None:
        if isinstance(elements, list):
            return _make_mixed_series(pandas, elements)
        return elements
    if isinstance(elements, list):
        for index in missing_indexes.tolist():
            elements[index] = None
        return pandas.Series(elements)
    is_missing = numpy.zeros(len(elements), bool)
    is_missing[missing_indexes] = True
    if elements.dtype.kind == "i":
        return pandas.arrays.IntegerArray(elements, is_missing)
    elements[is_missing] = numpy.nan
    return elements


def _make_mixed_series(pandas: Any, values: list[Any]) -> Any:
    types = set(map(type, values))
    if types in ({bool}, {str}):
        return pandas.Series(values)
    if bool in types:
        values = [None if value is False else value for value in values]
        types = set(map(type, values))
    if types == {str, type(None)}:
        return pandas.Series(values)
    # Exact 0 among floats is common, and would otherwise make a column of objects.
    if float in types and types <= {float, int, type(None)} and all(
            abs(value) <= 2**53 for value in values if isinstance(value, int)):
        return numpy.array(values, numpy.float64)
    return pandas.Series(numpy.fromiter(values, object, len(values)), dtype=object)
