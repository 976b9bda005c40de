"""Encodes Python values for Scheme."""

import datetime
import mmap
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy

from . import _format as wire
from ._columns import Column, convert_series, factorize_text, list_table_series
from ._dates import format_date, format_date_array
from ._format import COUNT, Array
from ._types import Handle, Symbol

# Below this length, finding a common type takes longer than writing each element.
_MIN_PACKED_LENGTH = 16
_NO_INDEXES = numpy.zeros(0, numpy.int64)


class Writer:
    """Writes one request at the start of `buffer`."""

    def __init__(self, buffer: mmap.mmap, released_numbers: deque[int]) -> None:
        buffer.seek(0)
        self._buffer = buffer
        self._write = buffer.write
        self._released_numbers = released_numbers
        self._depth = 0

    def write_counts(self, counts: Sequence[int]) -> None:
        self._write(COUNT.pack(len(counts)))
        for count in counts:
            self._write(COUNT.pack(count))

    def write_text(self, text: str) -> None:
        data = text.encode()
        self._write(COUNT.pack(len(data)) + data)

    def write_sequence(self, values: Sequence[Any]) -> None:
        if len(values) >= _MIN_PACKED_LENGTH and self._try_write_packed(values, _NO_INDEXES):
            return
        if self._depth > wire.MAX_DEPTH:
            raise ValueError(f"the value contains itself, or nests over {wire.MAX_DEPTH} deep")
        self._depth += 1
        self._write(wire.SEQUENCE_HEADER.pack(len(values), wire.VALUE_LAYOUT))
        for value in values:
            self._write_value(value)
        self._depth -= 1

    def _write_tag(self, tag: int) -> None:
        self._buffer.write_byte(tag)

    def _write_value(self, value: Any) -> None:
        if isinstance(value, float):
            self._write(wire.TAGGED_FLOAT.pack(wire.FLOAT, value))
        elif value is None or isinstance(value, bool):
            self._write_tag(wire.TRUE if value else wire.FALSE)
        elif isinstance(value, int) and value.bit_length() < 64:
            self._write(wire.TAGGED_INTEGER.pack(wire.INTEGER, value))
        elif isinstance(value, str):
            self._write_tag(wire.STRING)
            self.write_text(value)
        elif isinstance(value, (list, tuple)):
            self._write_tag(wire.LIST)
            self.write_sequence(value)
        elif isinstance(value, Symbol):
            self._write_tag(wire.SYMBOL)
            self.write_text(value.name)
        elif isinstance(value, numpy.ndarray):
            self._write_array(value)
        elif isinstance(value, Handle):
            if value._released_numbers is not self._released_numbers:
                raise ValueError(f"{value!r} belongs to another session")
            self._write(wire.TAGGED_INTEGER.pack(wire.HANDLE, value._number))
        elif isinstance(value, Mapping):
            self._write_tag(wire.HASH_TABLE)
            self.write_sequence(list(value))
            self.write_sequence(list(value.values()))
        else:
            self._write_rare_value(value)

    def _write_rare_value(self, value: Any) -> None:
        if isinstance(value, Decimal) and not value.is_finite():
            self._write_value(float(value))
        elif isinstance(value, (int, Fraction, Decimal)):
            self._write_tag(wire.RATIONAL)
            self.write_text("{:x}/{:x}".format(*value.as_integer_ratio()))
        elif isinstance(value, (bytes, bytearray)):
            self._write_array(numpy.frombuffer(value, numpy.uint8))
        elif isinstance(value, range):
            self._write_value(list(value))
        elif type(value).__name__ in ("NAType", "NaTType"):
            self._write_value(None)
        elif isinstance(value, datetime.date):
            self._write_value(format_date(value))
        elif isinstance(value, numpy.generic):
            self._write_array(numpy.asarray(value))
        elif (entries := list_table_series(value)) is not None:
            self._write_table(entries)
        elif (column := convert_series(value)) is not None:
            self._write_series(column)
        else:
            raise TypeError(f"a value of type {type(value).__qualname__} has no form in Scheme")

    def _write_array(self, array: Array) -> None:
        if array.dtype.kind in "mcV" or (array.dtype.kind == "f" and array.itemsize > 8):
            raise TypeError(f"an array of dtype {array.dtype} has no form in Scheme")
        if array.dtype.kind == "M":
            array = format_date_array(array)
        is_masked = isinstance(array, numpy.ma.MaskedArray) and array.mask.any()
        if array.dtype.kind not in "iuf" or array.ndim == 0 or is_masked:
            self._write_value(array.tolist())
            return
        element_type = array.dtype.newbyteorder("=")
        if element_type == numpy.float16:
            element_type = numpy.dtype(numpy.float32)
        self._write(bytes([wire.ARRAY, wire.ELEMENT_TYPES.index(element_type)]))
        self.write_counts(array.shape)
        self._write_elements(array, element_type)

    def _write_elements(self, array: Array, element_type: Any) -> None:
        size = array.size * numpy.dtype(element_type).itemsize
        if size > len(self._buffer) - self._buffer.tell():
            raise ValueError(f"the arguments exceed {len(self._buffer)} bytes")
        self._write(numpy.ascontiguousarray(array, element_type).ravel().data)

    def _write_numbers(self, numbers: Array, missing_indexes: Array) -> None:
        is_float = numbers.dtype.kind == "f"
        layout = wire.FLOAT_LAYOUT if is_float else wire.INTEGER_LAYOUT
        self._write(wire.SEQUENCE_HEADER.pack(len(numbers), layout))
        self._write_elements(numbers, numpy.float64 if is_float else numpy.int64)
        self._write_missing_indexes(missing_indexes)

    def _write_missing_indexes(self, indexes: Array) -> None:
        self._write(COUNT.pack(len(indexes)))
        self._write_elements(indexes, numpy.int64)

    def _try_write_packed(self, values: Sequence[Any], missing_indexes: Array) -> bool:
        types = set(map(type, values))
        if types == {float}:
            self._write_numbers(numpy.array(values, numpy.float64), missing_indexes)
        elif types == {int} and min(values) >= -2**63 and max(values) < 2**63:
            self._write_numbers(numpy.array(values, numpy.int64), missing_indexes)
        elif types == {str} and (text := "\0".join(values)).count("\0") == len(values) - 1:
            self._write(wire.SEQUENCE_HEADER.pack(len(values), wire.STRING_LAYOUT))
            self.write_text(text)
            self._write_missing_indexes(missing_indexes)
        else:
            return False
        return True

    def _write_column(self, column: Column) -> None:
        elements, missing_indexes = column.elements, column.missing_indexes
        if elements.dtype.kind in "iuf" and elements.dtype.char not in "LQg":
            self._write_numbers(elements, missing_indexes)
            return
        if elements.dtype.kind not in "biuMOSU":
            raise TypeError(f"dtype {elements.dtype} has no form in Scheme")
        if elements.dtype.kind == "M":
            elements = format_date_array(elements)
        values = elements.astype(object)
        values[missing_indexes] = ""
        if not self._try_write_packed(values.tolist(), missing_indexes):
            values[missing_indexes] = None
            types = set(map(type, values))
            if type(None) in types and types & {bool, numpy.bool_}:
                raise TypeError("a null among booleans has no form in Scheme, where it would equal "
                                "#f; fill the nulls, or convert the column to integers")
            self.write_sequence(values.tolist())

    def _write_dictionary(self, indexes: Array, strings: list[str]) -> None:
        self._write(wire.SEQUENCE_HEADER.pack(len(indexes), wire.DICTIONARY_LAYOUT))
        self.write_sequence(strings)
        self._write_elements(indexes, numpy.int32)

    def _write_series(self, column: Column) -> None:
        if column.elements.dtype.kind in "iuf" and len(column.missing_indexes) == 0:
            self._write_array(column.elements)
        else:
            self._write_tag(wire.LIST)
            self._write_column(column)

    def _write_table(self, entries: Iterable[tuple[Any, Any]]) -> None:
        series_by_name: dict[str, Any] = {}
        for label, series in entries:
            levels = label if isinstance(label, tuple) else [label]
            name = "-".join(str(level) for level in levels if level != "")
            if name in series_by_name:
                raise ValueError(f"the table has two columns named {name!r}")
            series_by_name[name] = series
        self._write(wire.TAGGED_INTEGER.pack(wire.TABLE, len(series_by_name)))
        for name, series in series_by_name.items():
            self.write_text(name)
            if (dictionary := factorize_text(series)) is not None:
                self._write_dictionary(*dictionary)
                continue
            try:
                column = convert_series(series)
                assert column is not None
                self._write_column(column)
            except TypeError as error:
                raise TypeError(f"column {name!r}: {error}") from None
