"""Takes the columns out of pandas, Polars and Arrow objects, without importing those packages."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy

from ._format import Array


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


def _make_object_array(values: list[Any]) -> Array:
    return numpy.fromiter(values, object, len(values))


def convert_series(series: Any) -> Column | None:
    """Returns None unless `series` is a column of one of those packages."""
    if _get_package_name(series, "hasnans") == "pandas":
        is_missing = numpy.asarray(series.isna())
        present = series.dropna() if is_missing.any() else series
        numpy_type = getattr(present.dtype, "numpy_dtype", None)
        is_number = numpy_type is not None and numpy_type.kind in "biuf"
        return _make_column(present.to_numpy(numpy_type if is_number else None), is_missing)
    if _get_package_name(series, "has_nulls") == "polars":
        present = series.drop_nulls()
        needs_objects = present.dtype.is_nested() or getattr(present.dtype, "time_zone", None)
        elements = _make_object_array(present.to_list()) if needs_objects else present.to_numpy()
        return _make_column(elements, series.is_null().to_numpy())
    if _get_package_name(series, "null_count") == "pyarrow":
        present = series.drop_null()
        needs_objects = present.type.num_fields > 0 or getattr(present.type, "tz", None)
        elements = (_make_object_array(present.to_pylist()) if needs_objects
                    else numpy.asarray(present))
        return _make_column(elements, numpy.asarray(series.is_null()))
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


def list_table_series(table: Any) -> Iterable[tuple[Any, Any]] | None:
    """Returns the name and series of each column, or None unless `table` is a table."""
    if _get_package_name(table, "itertuples") == "pandas":
        is_row_number = table.index.names == [None] and table.index.dtype.kind in "iu"
        has_index_column = table.index.name is not None and table.index.name in table.columns and (
            table.index.equals(type(table.index)(table[table.index.name])))
        is_dropped = is_row_number or has_index_column or (table.empty and not table.index.name)
        return list((table if is_dropped else table.reset_index()).items())
    if _get_package_name(table, "get_columns") == "polars":
        return zip(table.columns, table.get_columns())
    if _get_package_name(table, "num_columns") == "pyarrow":
        return zip(table.schema.names, table.columns)
    return None
