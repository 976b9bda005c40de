# One rule for the layout of a CSV file

## Problem

Over 40 `bug-csv-*` entries each added a condition to the search for the header, until it had 555 lines, and lists of English words chose among readings.
A model reviewer generated files whose table is known (2 to 5 columns, 4 to 9 rows, 8% of the cells empty). Of 15,000 with titles or trailers,
0.3.0 misread 681 that have numbers or dates. Of 5,000 awkward tables, 609 did not read back from `write-csv`. The reviewer's prototype of a structural
rule misread none, but refused 76 of 15,000 clean files, against 19 for 0.3.0.

## Design

`header_search.cpp` takes the first row that fills every column, and then asks only whether another row could be the header. If so it raises.
The evidence is the type of each cell against the majority of its column (`row_comparison.cpp`). The common column names and trailer words only add errors.
The lists of currencies, units and missing-value markers remain, as the syntax of a cell: an unknown one is text among numbers, which raises.

`tests/integration/test_csv_layouts.py` has the generator. Counts of 15,000 files:

| | 0.3.0, seed 1 | Now, seed 1 | Now, seeds 1 to 12 |
| --- | --- | --- | --- |
| Clean, refused | 25 | 11 | 4 to 22, mean 14.7 |
| With titles or trailers, misread although a column has numbers or dates | 692 | 0 | 0 |
| The same, misread with only text | 54 | 44 | 29 to 47 |
| The same, refused | 3,482 | 4,165 | 4,165 to 4,302 |

The remaining misreads have a full-width title directly above only text, which is also a clean table. Raising would refuse every table of text.

### The last row

Nearly all of the prototype's 76 refusals are a last row such as `Energy,` in two columns, which has the bytes of the trailer `Vertraulich,`. So "a last row of
one text cell raises" and "fewer than 19 refusals" conflict, and the rule needs an exception. The expected refusals were computed from the generator:

| The row is data if its text... | Refusals | Verdict |
| --- | --- | --- |
| is the key of another row | 43 | Kept. It is evidence, but does not suffice. |
| or is no longer than a cell above with as many words | 16 | Rejected. Among 500 company names, every trailer has such a cell. |
| or is no longer than the mean of the column | | Rejected. Two long names in a short table hide `Vertraulich`. |
| or is one word of up to six characters, below text | 14 | Kept. The limit does not grow with the file, and fits in the manual. `EOF`, `Ende` and others raise through a word list. |

### Files without a header

`IBM,182.5` above `XOM,104.25` lost its first row. Raising for every number above numbers would also refuse `desk,2026,2027` and `tenor,90,100,110`, so a year is a type of its own,
as are ascending integers above fractions. A single year is weak evidence. It counts as data in the first column, above other years, and if it is 2000.

### The writer's mark

The writer runs the reader's own checks (layout, types, totals), and marks the file only if one fails. These marks were considered:

| Mark | Result |
| --- | --- |
| Quotes in each doubtful row, as first proposed | No pattern exists for `,315.75` or `"Total, FX",5` that another program does not also write. |
| An apostrophe before the label | Spreadsheets and pandas show `'Total`. |
| One CRLF among LF line ends | Works for every table, but strict loaders reject mixed line ends. |
| Marking every file | Needs no checks, but changes every header, and disables the check for a total that is added later. |
| One needlessly quoted name beside a bare one | Chosen. CSV readers ignore it, and 0.3.0 already wrote it for text that looks like numbers. |

One column, or names that all need quotes, cannot carry it. The first name then gets `''`, which replaces an apostrophe in up to 4,096 cells.
A first line such as `Desk,"FX"` from another program is taken for the mark; text among its numbers still raises.

### Wide files

They were thought to be quadratic. They were linear, at 0.6 ms per column: each cell of a 100-row sample was compared with 55 words through a locale, for each of five
samples. 100 rows of 4,000 columns went from 2.6 s to 0.05-0.09 s.

### Cost

For a million rows of five columns (41 MB), three alternating runs on a loaded machine, each the best of three, in seconds:

| | 0.3.0 | Now |
| --- | --- | --- |
| `read-csv` | 0.56, 0.52, 0.50 | 0.57, 0.52, 0.51 |
| `write-csv` | 1.93, 1.92, 1.91 | 1.87, 2.18, 2.09 |

An earlier set had the writer 11 to 14% slower and the reader 7 to 15%. The directory has grown by about 700 lines, although the old search is deleted:
the writer's checks, the mark and the space delimiter are new.

## What else was found

- A second generator (40,000 files of 1 to 6 columns, in 13 shapes) compared the new reader with 0.3.0. It showed four silent misreads in the first version: a missing marker as a name,
  a last row as the header, a repeated cell as merged cells, and a year as a key. It also showed needless errors for a blank row in a column of text, so a cell that recurs below is now evidence of data.
  About 2% of its files were read by 0.3.0 and now raise, chiefly those with an unnamed numeric column or a word above the first date; about 4% were misread and now raise.
- The new fuzzer found an out-of-bounds read in the detection of the delimiter within a minute, for `a,` above `x,` and `y`. 0.3.0 has it too.
- Generated variants of five sample files found a row of units such as `,-,-` read as data, and three errors of `examples/risk` that did not name their cause.
- `34959E109` is an identifier because programs write either one digit or a decimal separator before an exponent. The cost is that a typed `25E6` makes its column strings.
