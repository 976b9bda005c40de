"""Dates and times as the text that `parse-dates` returns. An instant has only one text."""

import datetime

import numpy

from ._format import Array

_UTC_SUFFIX = "+00:00"


def _normalize_time(text: str, is_utc: bool) -> str:
    """`text` is YYYY-MM-DDTHH:MM:SS, with an optional fraction."""
    if text[4] != "-" or text[0] == "-" or text.startswith("0000"):
        raise ValueError(f"the time {text} is outside the years 1 to 9999")
    if len(text) > 19:
        text = text.rstrip("0").removesuffix(".")
    return text + _UTC_SUFFIX if is_utc else text.removesuffix("T00:00:00").replace("T", " ")


def format_date(value: datetime.date) -> str:
    if not isinstance(value, datetime.datetime):
        return value.isoformat()
    if value.utcoffset() is None:
        return _normalize_time(value.isoformat(), is_utc=False)
    text = value.astimezone(datetime.timezone.utc).isoformat()
    return _normalize_time(text.removesuffix(_UTC_SUFFIX), is_utc=True)


def format_date_array(times: Array, is_utc: bool = False) -> Array:
    """Returns an array of objects. NaT and masked elements become None."""
    mask = getattr(times, "mask", numpy.False_)
    times = numpy.asarray(times, times.dtype.newbyteorder("="))
    is_present = ~(numpy.isnat(times) | mask)
    distinct_times, indexes = numpy.unique(times[is_present], return_inverse=True)
    has_fraction = numpy.datetime_data(times.dtype)[0] in ("ms", "us", "ns", "ps", "fs", "as")
    texts = numpy.datetime_as_string(distinct_times, None if has_fraction else "s").tolist()
    elements = numpy.full(times.shape, None, object)
    elements[is_present] = numpy.array([_normalize_time(text, is_utc) for text in texts],
                                       object)[indexes]
    return elements
