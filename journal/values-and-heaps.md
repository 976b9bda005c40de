# Values, heaps and frames

These choices had to be made before any code ran, because every layer depends on them. They were made
by reasoning and from the prototype figures quoted here; none of the rejected options was built.

## Words

Fixnums have 63 bits. A common generator multiplies by 1103515245, which overflows 2^60 on half of
its steps and a NaN-boxed integer on all of them. Floats are self-tagged: an addition and a rotation
leave a two-bit tag for zero, infinities and magnitudes from 2^-127 to 2^129, so only unusual
magnitudes allocate.

Pids and refs are immediates: an index into a table of (incarnation, high half of the serial), and the
low half. As heap objects they would need `eqv?` where programs write `eq?` or `assq`, and each `call`
would allocate. The cost is that the table is never collected: 2^24 entries, one per peer incarnation.

Strings are UTF-32. A one-byte form would need an indirection for `string-set!`, and a second case in
every string procedure and in the copier.

## Allocation never collects

Options: root every Value in C++ (handles), scan the C++ stack conservatively, or collect only at
safepoints. Rooting is the usual source of rare memory corruption in a runtime with several hundred
built-in procedures, and conservative scanning cannot move objects. So the nursery is a large address
reservation with a soft limit, and passing the limit only empties the fuel counter. Native code then
allocates with one addition and no check. The cost is address space: `ulimit -v` cannot be used.

For the same reason a built-in procedure blocks by being executed again, with its waiting state in the
process. No C++ frame outlives a call, so a suspended process is only Values.

Errors in built-in procedures are C++ exceptions, caught in the generated wrapper. A `Result<T>` would
add a check to every call in the numeric tower. `raise` in Scheme does not use C++ exceptions.

## Frames

A running process uses its worker's stack. On suspension up to 96 words of callers are copied to an
exactly sized buffer; deeper stacks, overflow at 1 MiB and `call/cc` move frames into heap objects, from
which they return 32 words at a time. One form therefore serves suspension, deep recursion,
continuations and migration, and a minor collection never scans more than 1 MiB of stack. A growable
stack per process was rejected: it is either too large for an idle process or reallocated at each
activation, and scanning it makes deep recursion quadratic.

## Top-level variables

A closure must carry the definitions that it reaches, as they were when it was sent. Options:

| Option | Why not |
| --- | --- |
| Closures capture binding objects | Two more loads on every call, and each process gets a copy of every binding. |
| Code is linked to its callees | Each redefinition makes new code for all callers, which is compiled again on every node; data still needs an environment. |
| One environment per top-level form | An inner lambda would carry, and share, whatever its siblings name. |
| One environment per lambda, holding values | Chosen. `define` patches the dependents, and a send is a plain graph copy. |

## Node-level objects

The starting design had each heap and message list the symbols, code and segments that it references.
Keeping those lists costs time on every send. The node collector instead scans one process at a time,
and the message path pays one flag test. The cost moves to the collector, in proportion to all heaps.

## Layer order

The starting design put the built-in procedures below the node's wiring, behind a services interface.
That interface would have repeated the signature of every cluster feature, so `src/builtins` is above
`src/node`.
