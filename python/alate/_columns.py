"""Takes the columns out of pandas, Polars and Arrow objects.

It imports such a package only for an object of that package. A type converts only if it is listed,
because the packages' own conversions to NumPy may round a value or return its storage.
"""

import importlib
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy

from ._dates import format_date_array
from ._format import Array

_POLARS_ARRAY_TYPES = frozenset("Null Boolean Int8 Int16 Int32 Int64 UInt8 UInt16 UInt32 UInt64 "
                                "Float16 Float32 Float64 String Categorical Enum Date".split())
_POLARS_OBJECT_TYPES = frozenset("Int128 UInt128 Decimal Binary Object".split())
# Each is the name of a predicate of pyarrow.types, without "is_".
_ARROW_ARRAY_TYPES = ("null boolean integer floating decimal date string large_string binary "
                      "large_binary fixed_size_binary").split()
_ARROW_LIST_TYPES = "list large_list fixed_size_list list_view large_list_view".split()
_ARROW_JSON_NAME = "arrow.json"


@dataclass
class Column:
    elements: Array  # Those at missing_indexes are arbitrary.
    missing_indexes: Array


def _get_package_name(value: object, method_name: str) -> str:
    """Returns the package that gives `value` that method, also if its class is a user's."""
    for base in type(value).__mro__:
        package_name = base.__module__.partition(".")[0]
        if package_name in ("pandas", "polars", "pyarrow") and hasattr(base, method_name):
            return package_name
    return ""


def _make_column(elements: Array, is_missing: Array) -> Column:
    """`elements` has only the values that are not missing, so that integers stay integers."""
    missing_indexes = numpy.flatnonzero(is_missing)
    if len(missing_indexes) == 0:
        return Column(elements, missing_indexes)
    all_elements = numpy.zeros(len(is_missing), elements.dtype)
    all_elements[~is_missing] = elements
    return Column(all_elements, missing_indexes)


def _make_object_array(values: Iterable[Any]) -> Array:
    return numpy.fromiter(values, object)


def _list_elements(column: Column) -> list[Any]:
    """Returns Python values, with None for a null."""
    is_time = column.elements.dtype.kind == "M"
    elements = format_date_array(column.elements) if is_time else column.elements.astype(object)
    elements[column.missing_indexes] = None
    return list(elements.tolist())


def _split_lists(elements: Iterable[Any], lengths: list[int]) -> Array:
    iterator = iter(elements)
    return _make_object_array(list(itertools.islice(iterator, length)) for length in lengths)


def _zip_fields(names: list[str], fields: Iterable[Column], row_count: int) -> Array:
    values = list(map(_list_elements, fields))
    return _make_object_array({name: field[row] for name, field in zip(names, values)}
                              for row in range(row_count))


def _convert_polars_values(series: Any) -> Array:
    """`series` has no nulls."""
    type_name = series.dtype.base_type().__name__
    if type_name in _POLARS_ARRAY_TYPES:
        return numpy.asarray(series.to_numpy())
    if type_name in _POLARS_OBJECT_TYPES:
        return _make_object_array(series.to_list())
    if type_name == "Datetime":
        times = series.to_physical().to_numpy().view(f"datetime64[{series.dtype.time_unit}]")
        return format_date_array(times, is_utc=series.dtype.time_zone is not None)
    if type_name in ("List", "Array"):
        lists = series if type_name == "List" else series.arr.to_list()
        lengths = lists.list.len()
        elements = _convert_polars_series(lists.filter(lengths > 0).explode())
        return _split_lists(_list_elements(elements), lengths.to_list())
    if type_name == "Struct":
        names = series.struct.fields
        fields = (_convert_polars_series(series.struct.field(name)) for name in names)
        return _zip_fields(names, fields, len(series))
    raise TypeError(f"dtype {series.dtype} has no form in Scheme")


def _convert_polars_series(series: Any) -> Column:
    return _make_column(_convert_polars_values(series.drop_nulls()), series.is_null().to_numpy())


def _has_arrow_type(array: Any, *type_names: str) -> bool:
    predicates = vars(importlib.import_module("pyarrow.types"))
    return any(f"is_{name}" in predicates and predicates[f"is_{name}"](array.type)
               for name in type_names)


def _convert_arrow_values(array: Any) -> Array:
    """`array` has no nulls."""
    if _has_arrow_type(array, *_ARROW_ARRAY_TYPES):
        return numpy.asarray(array)
    if _has_arrow_type(array, "timestamp"):
        return format_date_array(numpy.asarray(array), is_utc=array.type.tz is not None)
    pyarrow, compute = map(importlib.import_module, ("pyarrow", "pyarrow.compute"))
    if _has_arrow_type(array, "map"):
        entry_type = pyarrow.struct([array.type.key_field, array.type.item_field])
        return _make_object_array([list(entry.values()) for entry in entries] for entries
                                  in _convert_arrow_values(array.cast(pyarrow.list_(entry_type))))
    if _has_arrow_type(array, *_ARROW_LIST_TYPES):
        elements = _convert_arrow_array(compute.list_flatten(array))
        return _split_lists(_list_elements(elements), compute.list_value_length(array).to_pylist())
    if _has_arrow_type(array, "struct"):
        names = [field.name for field in array.type]
        fields = (_convert_arrow_array(compute.struct_field(array, [index]))
                  for index in range(len(names)))
        return _zip_fields(names, fields, len(array))
    raise TypeError(f"the Arrow type {array.type} has no form in Scheme")


def _decode_arrow_array(array: Any) -> Any:
    """Returns the values of `array` in a layout whose nulls pyarrow can find and drop."""
    if _has_arrow_type(array, "dictionary"):
        chunks = [_decode_arrow_array(chunk.dictionary).take(chunk.indices)
                  for chunk in getattr(array, "chunks", [array])]
        return importlib.import_module("pyarrow").chunked_array(chunks, None if chunks else "null")
    if _has_arrow_type(array, "run_end_encoded"):
        return importlib.import_module("pyarrow.compute").run_end_decode(array)
    if _has_arrow_type(array, "string_view") or (
            getattr(array.type, "extension_name", None) == _ARROW_JSON_NAME):
        return array.cast("large_string")
    return array.cast("large_binary") if _has_arrow_type(array, "binary_view") else array


def _convert_arrow_array(array: Any) -> Column:
    array = _decode_arrow_array(array)
    return _make_column(_convert_arrow_values(array.drop_null()), numpy.asarray(array.is_null()))


def _convert_pandas_series(series: Any) -> Column:
    if hasattr(series.dtype, "pyarrow_dtype"):
        return _convert_arrow_array(series.array.__arrow_array__())
    is_missing = numpy.asarray(series.isna())
    present = series.dropna() if is_missing.any() else series
    if hasattr(present.dtype, "categories"):
        categories = _convert_pandas_series(present.dtype.categories)
        return _make_column(categories.elements[present.array.codes], is_missing)
    if getattr(present.dtype, "tz", None) is not None:
        times = present.array.tz_convert(None).to_numpy()
        return _make_column(format_date_array(times, is_utc=True), is_missing)
    numpy_type = getattr(present.dtype, "numpy_dtype", None)
    is_number = numpy_type is not None and numpy_type.kind in "biuf"
    return _make_column(present.to_numpy(numpy_type if is_number else None), is_missing)


def convert_series(series: Any) -> Column | None:
    """Returns None unless `series` is a column of one of those packages."""
    if _get_package_name(series, "hasnans") == "pandas":
        return _convert_pandas_series(series)
    if _get_package_name(series, "has_nulls") == "polars":
        return _convert_polars_series(series)
    if _get_package_name(series, "null_count") == "pyarrow":
        return _convert_arrow_array(series)
    return None


def factorize_text(series: Any) -> tuple[Array, list[str]] | None:
    """Returns the index of each string, or -1 for a null, and the distinct strings.

    Returns None unless `series` is pandas' text in Arrow's format, is long, and repeats at first.
    pandas' hash table for Python strings would end each at a null character.
    """
    if getattr(getattr(series, "dtype", None), "storage", None) != "pyarrow" or (
            series.dtype.type is not str):
        return None
    sample = series.iloc[:20_000]
    if len(sample) < 2000 or 2 * sample.nunique() > len(sample):
        return None
    indexes, strings = series.factorize()
    return indexes, strings.tolist()


def _list_pandas_series(table: Any) -> list[tuple[Any, Any]]:
    index = table.index
    if index.names == [None] and (index.dtype.kind in "iu" or len(index) == 0):
        return list(table.items())
    repeated_levels = [level for level, name in enumerate(index.names)
                       if name is not None and name in table.columns and index.get_level_values(
                           level).equals(importlib.import_module("pandas").Index(table[name]))]
    if len(repeated_levels) == index.nlevels:
        return list(table.items())
    return list(table.droplevel(repeated_levels).reset_index().items())


def list_table_series(table: Any) -> Iterable[tuple[Any, Any]] | None:
    """Returns the name and series of each column, or None unless `table` is a table."""
    if _get_package_name(table, "itertuples") == "pandas":
        return _list_pandas_series(table)
    if _get_package_name(table, "get_columns") == "polars":
        return zip(table.columns, table.get_columns())
    if _get_package_name(table, "num_columns") == "pyarrow":
        for field in table.schema:  # An extension type that is not registered has only metadata.
            name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
            if name not in ("", _ARROW_JSON_NAME):
                raise TypeError(f"column {field.name!r}: the type {name} has no form in Scheme")
        return zip(table.schema.names, table.columns)
    return None
