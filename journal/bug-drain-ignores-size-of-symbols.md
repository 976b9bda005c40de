# A drain ignored the size of symbols

**Found by** a model tester. **Test:** `migration/drain_ignores_size_of_symbols`.

Daemons with 60 MB of symbols moved to a server without room, and a daemon there was stopped. The admission counted private memory and blobs. Symbols are interned only when the state is decoded, which can be long after the commit, and the next census charged them.

The source now adds the distinct symbols that it encodes to the snapshot's size. The destination decodes such a state on arrival, and charges the symbols at once. It also counts the symbols of arriving segments. Decoding before the vote would be exact, but would hold the node's lock for every large snapshot, refused ones too. The estimate includes symbols that the destination already has, so it can refuse a process that would just fit. The cost is one test of a thread-local pointer per encoded symbol.
