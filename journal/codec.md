# One traversal for copying, freezing and encoding

All timings are from a 32-core AMD EPYC virtual machine that other builds kept at a load of 20 to 40. The same binary varied by up to 1.8x
between runs, so only figures in one row were measured close together.

## Problem

Local sends, remote sends, `freeze`, cell sharing and migration must agree on what a value is. Separate traversals would drift apart, as
Kali's local and remote sends do.

## Design

Cheney's algorithm copies the value into a flat graph whose pointers are offsets. A marker overwrites the first word of each copied object,
and a log undoes that. The design study measured 20 ms (sequential edges) and 131 ms (random) for this on a 50 MB graph, against 131 and 234 ms
with a hash table, which is therefore used only for objects in segments, where other threads read. A message is that graph. A segment is that
graph at its final address. The wire format is a linear pass over it, in which the breadth-first order makes most pointers implicit.

A one-pass encoder would save the first pass, 2% of the cross-node profile. It was not built, because it would repeat every rule.

| `(quote 17 eurusd 101.25)` | Before | After |
| --- | --- | --- |
| Local copy and unpack: loop state in registers, and a word loop for `memcpy` of freshly stored words (measured together) | 112 ns | 61 ns |
| Encode and decode: the above, and a fixed buffer for `std::string::push_back` | 301 ns | 217 ns |

The goals of 20 ns and 100 ns are missed. The profile is flat: no instruction of the decoder has over 5% of its samples. A per-thread symbol cache,
added afterwards, replaces the lock and two hashes that were about 18% of encode and decode; its gain was below the machine's noise. A dictionary per
channel was rejected, since a payload must be resendable to another node after a bounce.

## Top-level definitions

An environment that reaches no mutable data is frozen once per definition epoch, so a spawn over top-level procedures copies one pointer.
The first design kept only the environment. Then `f` in the message and `f` inside its caller's snapshot were not `eq?`, so the snapshot holds
the closure too. For the same reason a variable that holds a literal makes its environment copied: the message's copy of the literal is mutable.

## Read-only parts of a message

Passing every read-only object by reference is simplest, but a task that returns a row would ship its whole dataset, and the caller could
not modify its result. So only frozen values stay read-only. Others are copied, up to a budget; past it the copy restarts, and refers to a
copy-on-write instance of the segment. Cell content that travels with its cell is an exception, or a cycle through a box would be unrolled.

Two receipts stay read-only on purpose. Copying a literal into a moved structure would also replace it for the sender, whose
element would stop being `eq?` to the literal, and refusing the move would copy any table with one literal string at each
send. A proxy's content is unknown to the sender, so any cell content that travels with it may be part of a cycle.

## Failures

- Each atomic `cons` on a shared cell adds a segment. Reading a list of 300,000 from another node made 300,000 blobs and a false node-down.
  More than 32 now travel as one.
- The first send of an old cell is a major collection, because every reference must become the shared cell for `eq?` to hold: 32 s for 1,000 boxes
  in a 100 MB heap. Leaving an alias in the heap would need a check wherever a process obtains a node-bound value. It is a documented limit.
- The decoder's inline buffer was 8-byte aligned, which the first random-graph test found.
