# CSV reader

## Problem

A column's type depends on every row: one `0700` in the last row makes it strings, and one `7,50` decides
what `1.200` means in another column. A 1 GB file must load at 100 MB/s, and must not hold a worker for ten seconds.

## Design

The file is one bytevector, and the reader's state is plain data in another. A Scheme loop calls a built-in procedure
for each 64 KB. So preemption, kill, memory limits and migration need no special case. A background thread was the
alternative; its CPU and memory would not be charged to the client.

## Tokenizer

libcsv tokenized a 100 MB price file at 278-356 MB/s with empty callbacks, and a word-at-a-time tokenizer at
674-830 MB/s (three alternating runs, shared machine). The first design had two passes, so libcsv alone would have used about
two thirds of the time allowed. Its callback also does not say whether a field was quoted, which inference uses.

## Speed

`bench/builtins/csv.scm`: 1 GB, 16.9 million rows, two string and five numeric columns. Each pair is nine reads per
version, in three alternating runs on a dedicated 32-core AMD EPYC virtual machine. The pairs ran on different machines.

| Change | Before, MB/s | After, MB/s |
| --- | --- | --- |
| Bit masks of 64-byte blocks in the tokenizer, a single ASCII loop for strings, one file buffer, prefetching | 106 (96-117) | 113 (92-133) |
| One pass with the types of a 256 KB sample, and two passes only if a row contradicts them | 132 (99-138) | 159 (145-168) |

- The first group was expected to give far more. The profile is flat: conversion 20%, tokenizing 17%,
  classification 8%, and the rest is mostly page faults and collection. Its gain is within the noise.
- `MADV_HUGEPAGE` on large objects made a 100 MB read slower on the shared machine: the median CPU time of 11 runs went from 0.97 to
  1.52 s, nearly all of it system time. The best runs were equal. It was not kept.
- Sharing one string among equal cells would save memory on dates and tickers. It was not built, because
  `string-set!` on one cell would change others.

## Inference

- The decimal separator comes from the column's own cells, then from the other numeric columns, then from the delimiter.
  `1.234` between semicolons with no evidence raises.
- A `Total` row raises only if it equals a column's sum, because Total is also a company.
- A row with several cells is a title only if a later row is clearly the header. The simple rule, "the first row with the usual
  width", would silently take the first data row for the header when decimal commas are unquoted.
- At first one word among integers made the column strings, because tickers mix the two (`7203`, `AAPL`). That hid a typing
  error in a column of quantities. A needless error costs one column type in the call, so text now raises if numbers are the
  majority, or four fifths when they are integers and the text has no lower-case letter.

Of 72 generated variants of one file (encodings, delimiters, number formats, titles), three raise: an empty file, a totals row and a Markdown
fence. Full-width digits are read as text, and dates are not parsed, so a date saved as a serial number is an integer.

## Rows that are not data

Three rules lost or doubled data silently: a row of only delimiters was always blank, `(blank),` was taken for units, and only a last row
labelled exactly `Total` was checked.

- **Header rows.** A further row joins the header only with evidence that it cannot be data: units above numbers, a label above dates, or
  repeated names above it. Text above every numeric column is not evidence, because `AAA,halted,halted` has it too. That raises, and
  suggests `header-rows`.
- **Totals.** Comparing a labelled row with every run of rows above it would raise on most large files with "Total Return Swap" rows: for a
  random walk of n signed values, about 2√n / 1000 rows match the running sum alone within 0.1%. So a row is compared with two sums (all rows,
  and those since the last total), and matches in mid-file count only if at least half of the labelled rows match. Labels are read only
  for rows whose numbers match, so the pass touches almost no strings.
- **Suggested options.** The footer count is computed from the failing row, and includes a count that was already given.

## Vendor exports

A second check used 57 small files, written from memory of the formats of data vendors, brokers, pandas and Excel. Over 20 were misread or refused.

- **One matching column was too little and too much.** "Vanguard Total Stock Market" with 100 shares, after another holding of 100, was a total, and
  `(total-rows . drop)` then dropped it and kept `Account Total`. Margins of means, nested subtotals and totals of hidden rows matched no sum.
  Labels now have three strengths, and a weaker label needs more agreement of the numbers. That means reading every text cell.
- **The usual width** was that of the titles in a short holdings file. It is now weighted by cells.
- **`footer-rows` dropped data** when it was suggested for a dividend row in mid-table. It is no longer suggested between two data rows.

## Summaries that match no sum

An `Average` footer, and a bare `Total` that matched no sum, were read as data. Verifying each statistic would still miss weighted means and
hidden rows, so the label alone now raises, unless there is evidence of data: an exact total includes the row, the row has its own identifier
(`TTE,Total`), the label looks like a ticker in mid-table, or the table consists of statistics. `(total-rows . drop)` drops such rows only in the
footer. In mid-table it would lose the company Total for a user who passed it for a `Grand Total`, so those rows need their own choice.
