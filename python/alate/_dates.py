"""Dates and times as the text that `parse-dates` returns."""

import datetime

import numpy

from ._format import Array


def format_date(value: datetime.date) -> str:
    if not isinstance(value, datetime.datetime):
        return value.isoformat()
    if value.utcoffset() is None:
        return value.isoformat(" ")
    text = value.astimezone(datetime.timezone.utc).isoformat().removesuffix("+00:00")
    return (text.rstrip("0") if "." in text else text) + "+00:00"


def format_date_array(times: Array) -> Array:
    """Returns an array of objects. If every time is midnight, they are dates. NaT becomes None."""
    is_missing = numpy.isnat(times)
    for unit in ("D", "s", "ms", "us", None):
        rounded = times.astype(f"datetime64[{unit}]") if unit else times
        if ((rounded == times) | is_missing).all():
            break
    texts = [text.replace("T", " ") for text in numpy.datetime_as_string(rounded).ravel().tolist()]
    elements = numpy.array(texts, object).reshape(times.shape)
    elements[is_missing] = None
    return elements
