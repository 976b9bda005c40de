"""The constants of the encoding that src/data/python/exchange.h specifies."""

import struct
from typing import Any

import numpy
from numpy.typing import NDArray

Array = NDArray[Any]

FALSE, TRUE, UNSPECIFIED, VALUES, INTEGER, FLOAT, RATIONAL = b"FTNMifr"
STRING, SYMBOL, LIST, HASH_TABLE, ARRAY, TABLE, HANDLE = b"syldath"
VALUE_LAYOUT, INTEGER_LAYOUT, FLOAT_LAYOUT, STRING_LAYOUT, DICTIONARY_LAYOUT = b"vifsd"

ELEMENT_TYPES = [numpy.dtype(code) for code in "u1 i1 u2 i2 u4 i4 u8 i8 f4 f8".split()]
MAX_DEPTH = 200

COUNT = struct.Struct("<Q")
FLOAT_FIELD = struct.Struct("<d")
TAGGED_INTEGER = struct.Struct("<Bq")
TAGGED_FLOAT = struct.Struct("<Bd")
SEQUENCE_HEADER = struct.Struct("<QB")
