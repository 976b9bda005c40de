# Hash tables on a moving heap

## Problem

An `eq?` table hashes mutable keys by address. Addresses change at each collection, and a process's nursery is
collected whenever it is descheduled. Tables are also copied to other nodes and frozen into read-only segments by
a copier that knows nothing about them.

## Options

Only the last was built; the others were rejected by their costs on paper.

| Option | Cost |
| --- | --- |
| A hash code in each object | Pairs have no header, and would grow from 16 to 32 bytes. |
| Hash by content | Wrong once a key is mutated. |
| Rehash everything after each collection | A server with a million keys pays O(n) per message. |
| Two move epochs, one for young and one for old objects | Chosen. |

Entries are in insertion order, so the keys that were young form a suffix, and a minor collection rehashes only that. A major
collection or a copy rehashes everything, and has already cost O(n). The table also records its own address, because a
copy within one process sees the same epochs. A table in a segment cannot be written, so the segment keeps one side index
for all the processes on the node. Tables without such keys never check an epoch.

## Bucket selection

The first version scattered runs of 64 consecutive integers. Runs overlapped at random, so dense keys had the chain lengths of a random
hash. Now each aligned window of the table's capacity is rotated as a whole, so dense keys never collide and strided keys still spread.

Median nanoseconds for one insertion and one lookup, three alternating runs on a dedicated AMD EPYC virtual machine:

| Keys | Before | After | Chez |
| --- | --- | --- | --- |
| 20,000 fixnums | 150 | 75 | 68 |
| 200,000 fixnums | 163 | 111 | 197 |
| 20,000 pairs, by address | 112 | 81 | 55 |

## `equal?`

Looking up one table's keys in the other fails for a copied `eq?` table. So entries are paired by the structural hash of their keys,
and only colliding keys need a nested comparison. Below two levels of such nesting they are paired in insertion order, which can give
a false `#f` but bounds the recursion.
