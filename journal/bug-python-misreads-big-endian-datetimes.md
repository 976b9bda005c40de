# Python misread big-endian times

**Found by** a model tester of the change to one text per instant. **Test:** `connectors/python_misreads_big_endian_datetimes`.

2027-01-08 arrived as a time in 1970, because `numpy.datetime_as_string` ignores the byte order, and that change had removed a conversion. The array is converted to the native order first.
