# Cliffs in the native tier

Four ordinary styles of code ran 7 to 20 times slower than their near equivalents. Times are from a
shared, loaded Zen 5 virtual machine.

## Ratios that feed float arithmetic

`(exp (* -0.03 (/ days 365)))` cost 20x its float version: a GCD, then two conversions through GMP.

- A ratio whose parts are exact as doubles converts by one division, which rounds correctly. Native
  code does that inline where a ratio meets a float or a math function. Comparisons use the rounded
  values unless they are equal, and `sqrt` first excludes perfect squares.
- Fractions with a denominator below 1,024 are reduced by a lazily filled table, and allocated inline.
  With both changes, the loop took 1.9-2.4x.
- If the next operation combines the quotient with a float and nothing else reads it, no ratio is made:
  0.94-1.12x in five runs, and 1.56-1.97x in three others.

An unreduced fraction in registers was not built. It may be an integer, so it has no single type to
specialize on, and every spill, merge and exit would have to materialize it. Arithmetic between two
exact numbers, such as `(* 2 (/ days 365))`, still calls C++.

## A working set above the code cache

The cache was discarded at 32 MiB. A program with more hot code ran 14x slower, because it was
compiled again and again, and interpreted while three discarded caches awaited the node collector,
whose pacing did not count them.

Evicting single procedures would need every direct jump and inlined copy to be tracked. A larger fixed
limit would let each node accumulate that much code that no longer runs. The rule now uses the rate:
above 32 MiB, a cache is discarded only if it filled at under 2 MiB/s, which bounds the recompilation.
Discarded caches count towards the next collection. The same program now runs as fast as with a large
fixed limit. A working set above the maximum of 512 MiB still thrashes.

## Local record types

A type defined in a body is not a constant, so its constructor and predicate called C++: 8x. They are
now intrinsics that read the type from a register: 1.3x. Specializing on the type's address would
compile the loop again at each evaluation of the definition.

## Characters on ports

`read-char` and `write-char` took 38-55 ns, of which the mutex was 28%, and most of the rest the
dispatch of a location-transparent operation. A string or bytevector port that has never been sent
needs neither, and now takes 5-11 ns to read a byte and 7-16 to write one. A file port is always
shared, so it skips only the dispatch: reading went from 57 to 20 ns, and writing from 40 to 28-31. Its lock costs two atomic instructions.
