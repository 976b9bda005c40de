# The stored value format

Datasets and job results must open in every later release. Segment images depend on tags, headers and the layout of hash tables, and
the compact wire encoding writes enumerators and raw instructions, so neither can be the file.

## Structure

| Option | Verdict |
| --- | --- |
| One graph for the whole file, decoded into one segment | Rejected before coding: code would point to its literals in the segment that points to the code, and blobs are named by hash, so they cannot form a cycle. |
| Every object of each segment, by a linear scan | Rejected: it stores the entry and bucket arrays of hash tables, and unreachable parts of a large frozen value. |
| A definition per reachable segment, symbol, record type and code, in dependency order | Chosen. It also keeps which parts were frozen. |

A graph lists its objects' types and lengths before their contents. The reader computes its own layout from that list and decodes
straight into the final segment, so a raw array is copied once. The writer finds an object's index in an array per segment, from `calloc`,
instead of a hash table; pages under large arrays are never touched.

## Procedures

Expanded source was the suggested form. A closure on a server has no source, only bytecode, so every lambda would have to carry its source
on every send, and a stored continuation would need a mapping from source positions to frames. Stored code is instead assembly: opcodes by
name, three operands, and library procedures by name. The price is that those names are permanent, private ones included, since macro
expansions and the library's own closures mention them. `tests/golden` lists them, and a test fails when one disappears.

## Hash tables

The reader rebuilds each index. A table with its own hash procedure cannot be rehashed without running Scheme, so its entries keep their
hash, and the results of `hash` are part of the format. Programs store those results in dataset names anyway.
