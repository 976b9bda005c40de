# Sharing an old cell without a major collection

## Problem

The first send of a cell replaces it with a node object and freezes its content. Every reference of the owner must follow, and only a major
collection found the references to an old object. A cell is old once its process has been descheduled.

## Options

| Option | Why not |
| --- | --- |
| Leave a forwarding box in the heap | `eq?` fails once the shared cell comes back in a message, and the content's aliases stay writable. |
| Share every cell of the heap at once | It freezes contents that were never sent. |
| Scan the heap without copying | Still linear in the heap per cell. |
| An index of referrers (chosen) | |

The index has a Bloom filter of target addresses per 64 KB of slots. Old objects do not move between major collections, so it stays valid if every
store to an old object is remembered. The barrier already compared the stored value with the nursery's range; that range is now a variable, and covers
everything while an index exists. A process drops its index when those stores have cost as much as building it again.

## Measurements

Boxes that each hold a list are sent one at a time from a heap of 3 million vectors (120 MB). Three alternating runs on a shared 32-core virtual
machine at a load of 50 to 80, with 20 boxes before and 1,000 after. The times after include building the index.

| Pointers between the vectors | Before, per box | After, per box |
| --- | --- | --- |
| None | 38-113 ms | 0.07-0.13 ms |
| One random pointer each | 125-192 ms | 1.3-2.9 ms |

## String ports and weak tables

Both were node objects from the start. A process that migrated left its string port behind, which blocked a drain, and a weak table froze its
values and shared its box keys even if no other process ever saw it. Marking a node object as sent would have needed a test in every fast path
that treats node objects as atoms, and a missed one would duplicate a port. They are now heap objects until their first send, like cells.
