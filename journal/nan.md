# One NaN, and sorting with it

## The tiers

x86 gives `0/0` the sign bit, and a sum of two NaNs the bits of its first operand. The native tier may exchange operands, so
`(equal? (+ a b a) +nan.0)` changed once the procedure was compiled.

| Option | Verdict |
| --- | --- |
| Fix the operand order in both tiers | C++ compilers and SIMD code commute too, and `(/ 0. 0.)` would still differ from `+nan.0`. |
| Canonicalize after each operation | Two more instructions for each one in a float loop. |
| Ignore the bits in each observer | Free, but `eq?`, `memv`, `case`, weak tables and content hashes all compare immediates by their bits. |
| Canonicalize when a double becomes a Value | Chosen. Registers and numeric vectors hold any NaN, so only `equal?` and `hash` of float vectors need more. |

Tagging gains a compare and a branch. A `vector-map!` that tags every result took 5.3 ms before and 6.0 ms after natively, and
58 and 63 ms interpreted (minima of alternating runs on a loaded machine).

## Sorting

NaN is tied with everything, so a merge sort leaves the other elements unordered. A NaN element is easy to reject, but the
common case is a key inside a row, which only the comparison procedure sees. Making `<` raise would break IEEE semantics.

So the result is checked. Comparing neighbors misses `3 NaN 1`; the check compares with a running maximum, starting from an
element known to be ordered with another. Sorting 100,000 rows by a key went from 16.7 to 21.2 ms. Sorting plain numbers by
`<` or `>` takes another path and is unchanged.

If all but two keys are NaN, only one pair is ordered, and the comparison's results alone cannot distinguish that from equal keys in
less than quadratic time. Searching to a distance of 8, and then a random sample, both missed such pairs.

| Option | Verdict |
| --- | --- |
| Try all pairs whenever all neighbors are tied | Sorting by a constant column becomes quadratic. |
| Count unordered comparisons in software | A branch after every float comparison in native code. |
| Read the CPU's invalid-operation flag | Chosen. `comisd` sets it at the cost of `ucomisd`. |

The flag belongs to the thread, so a watch counts as set if the process changed threads or another watch started, and a comparison
counts as one of NaN only after four such results. Procedures that order NaN deliberately set the flag too, so it is no error by
itself. It selects the search: all pairs if every neighbor is tied (an error above 2,048 elements), and otherwise a second scan that
skips the elements with a NaN key. That scan also finds disorder in a second key, which the running maximum missed.
