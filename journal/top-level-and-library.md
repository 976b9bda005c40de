# Top-level bindings and the built-in library

## Loading lib/

A node must start in 30 ms and 12 MB, and much of the standard library is Scheme.

| Option | Cost |
| --- | --- |
| Compile it all at start-up | 42 ms, measured by the test that does so on a busy machine |
| A bootstrap executable that writes an image | Not built: a second link of every layer on each build, and an image format |
| Index it at start-up, and compile each definition on first use | An empty program peaks at 9.6 MB and uses about 10 ms of CPU |

The last was chosen. It needs two conventions: a top-level form starts in column 0, and no definition
is evaluated at load time. An unbound name would show only on first use, so a unit test compiles
everything. That test cannot see a procedure that only the expander names: `%longer-than?` was missing
until a `match` test found it.

## Redefining the name of a built-in

Built-ins are constants in compiled code, so that they become instructions, travel by name and are
intrinsics for the native tier. But an analyst who enters `price`, which calls `normal-cdf`, and then
a better `normal-cdf`, expects `price` to use it. Keeping the built-in would be a silent wrong answer.

- Routing every built-in through a binding at the REPL is exact. It was rejected without measurement:
  the same source would have another `procedure-hash` than in a file, and the code that matters most
  would lose its instructions.
- First choice: keep the source of each top-level procedure, and define it again when a definition takes
  a name that it uses. A memoized procedure or a closure in a table silently kept the built-in.
- Changing a closure's code in place would keep its identity, but a frame finds its code through its
  closure, so a running call or a continuation would resume in the wrong instructions.
- Chosen: compile each form that has live closures again without running it, pair the old and new lambdas
  by name, arity and free variables, and store new closures over the same captured values wherever the
  top-level variables reach the old ones. Sources other than current definitions are kept up to 16 MB.
- That missed the later forms of a script that calls `(load (string-append directory "model.scm"))`, which were already compiled. Their thunks
  are closures too, so they are now further roots of the same replacement. A running frame cannot be replaced, so the definition raises.
  Compiling every form that names `load` or `eval` without built-ins was rejected: its updates would no longer be atomic forms.
- A frozen closure keeps the built-in, exactly as it keeps a user's earlier definition, because freezing captures as a send does.

## Knowing that a constant was sent

The first `set!` at the REPL must raise if the variable has been sent. The first plan was a flag on
the environment. That is wrong, because the environment of `(spawn (lambda () x))` is garbage by the
time of the `set!`. The codec marks the bindings themselves.

## Top-level continuations

If the driver's frame held the remaining forms, sending a continuation would send every variable that
the rest of the file names, and share its cells. The frame holds only a handle, which an ephemeron in
the process maps to the forms. A copy of the handle maps to nothing, so the receiver stops there.

## Hashes must not depend on debugging information

A call to lib/ in tail position keeps the caller's frame, so that an error shows the user's line. At
first that applied only to code with a file, so `eval` gave the same source another hash. It now
applies to all user code.

## Conformance

chibi-scheme's tests/r7rs-tests.scm was piped unmodified into the REPL, with a 15-line stand-in for
`(chibi test)`. Apart from complex numbers, the first run failed 3 assertions, which expect `5.0e-324`
for `5e-324`. With the printer changed, 1,246 assertions pass. The 75 that fail, and 2 forms that
raise, all need complex numbers.

Of 23 variants of a source file (encodings, line endings, invisible characters), 21 gave the same
output. An empty file printed nothing, and one with terminal color codes was rejected with a position.
