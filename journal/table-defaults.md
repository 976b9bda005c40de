# Defaults of the table procedures that gave a wrong result

Model testers found each in plain use of 0.3.0. None raised an error.

## Expected shortfall

The example used `tail-mean`, which averages every value at or below the quantile. With 995 of 1,000 outcomes tied at the quantile, the result was 100 times too small.
Changing `tail-mean` would alter the results of stored jobs, so `expected-shortfall` is new. It sorts the tail before the sum, which makes the bits independent of the order of the outcomes.
The test compares it with a model that repeats each outcome 100 times and so needs no weight.

## Timestamps

`09:30:00Z` sorted after `09:30:00.5Z`, and offsets were ignored.

- Padding fractions to the widest of the column, or keeping an offset that the whole column shares, would sort one column. Two columns that are parsed separately would still not compare. So every time with an offset
  becomes UTC, although that moves midnight in Tokyo to the previous date.
- The suffix is `+00:00`, because `+` precedes `.` and the digits, while `Z` follows them. No padding is then needed.
- Names of zones are ambiguous (CST is Chicago or Shanghai), so they are not converted. Refusing every mixture would refuse daily New York closes in EST and EDT. Offsets differ by at most
  26 hours, so only closer times in different zones raise.

A million timestamps take 0.90 to 1.16 s, against 0.84 to 0.91 s. Formatting the time with `fmt` took 1.4 s.

## Joins

`read-csv` reads 7203 as an integer in one file, and as a string in a file that also has IBM. Converting one side would have to guess about `0700`, so the join raises if each key column
has a type that the other lacks. NaN matched NaN under `equal?`, which multiplied rows; it is now missing, like `#f`.

## JSON

`()` was both the empty array and the empty object. An empty hash table for `{}` would need no reserved name, but it is mutable, and no literal equals it. The symbol `empty-object` follows `null`.

## Adding a column

`table-add-column` validated every column again through a hash table. It now checks the new one and copies two lists, so 5,000 additions take 0.15 s. That is still linear per call:
constant time needs another representation, and stored tables and continuations fix this one.
