# The compiler's passes

Figures are user CPU milliseconds with the native tier on: the median and range of 5 alternating runs,
on a 32-core machine that other builds kept at a load of about 40. Differences under 30% are noise.

## Problem

The native tier compiles one bytecode procedure at a time and has about a millisecond per node. A
loop that is a closure, or a variable that is a heap cell, hides the float types that it would keep in
registers. So the client's compiler removes those once, before the code is sent to 150 nodes.

## What each pass gains by itself

Each row turns off one pass with a temporary switch, which is not in the tree. Programs are from
bench/compute/programs, except the two sums.

| Pass | Program | Without | With |
| --- | --- | --- | --- |
| Local tail calls become jumps | mandelbrot | 284 (219-355) | 57 (52-67) |
| | match_derivative | 220 (166-322) | 176 (144-333) |
| Uncaptured `set!` variables stay in registers | a float sum in a `do` loop, 50 million steps | 304 (278-322) | 71 (62-102) |
| A continuation used only in its own frame becomes a label | early_exit | 136 (121-234) | 47 (45-56) |
| `map`, `fold` and the like are copied into the caller | a `for-each` sum, 50 million elements | 158 (147-178) | 109 (95-120) |
| | record_fold | 106 (80-143) | 83 (72-122) |
| | lists | 320 (260-434) | 344 (269-409) |

Copying gains little by itself, and nothing on `lists`, because the native tier already inlines small
closures. It stays because it turns the argument lambda into part of the caller's frame, which is
what lets the escape from `for-each` in early_exit become a jump.

The `for-each` sum did not gain from register variables (101 against 99). Its error path calls a
procedure in lib/, and any call that returns may capture the frame. Procedures named `%raise-...` are
now known not to return; that change was not measured separately.

Two procedures in lib/ were rewritten. These rows compare two builds, which also differ in other
changes to the VM.

| Change | Program | Before | After |
| --- | --- | --- | --- |
| `guard`: the report's two `call/cc`s replaced by direct frame capture, with the clauses inline | exceptions | 267 (238-330) | 106 (92-158) |
| `force`: `delay` no longer goes through `delay-force` | streams | 285 (253-442) | 243 (191-343) |

## Not built

- **Lambda lifting.** After conversion to jumps, the local procedures that remain are mostly non-tail
  recursive. They cost one small closure per entry, and reach themselves through register 0.
- **Inlining of the user's top-level procedures.** A redefinition must reach closures that already
  exist. The native tier inlines behind a guard instead.

## What went wrong

- Inlining first expanded the library source again at each call site. A file of 1,000 small procedures
  that each call `map` took 82 MB and 120-200 ms, and 10,000 exceeded the expansion limit. Copying a
  cached tree takes 34 MB and 60-70 ms.
- That limit was a fixed 256 MiB, which also rejected a literal of a million rows. It is now 64 MiB
  plus 4 KiB per datum of source. Five kinds of endless macro stop after 0.1-0.8 s. Expansion is not
  preempted, so that is also how long one can hold a worker.
- The first rule for nested ellipses iterated every variable at the outermost ellipsis, which is wrong
  for `((row column ...) ...)` with independent lists. Always using the innermost is wrong for
  `(((key value) ...) ...)`. The rule is now innermost, unless the variable was matched together with
  a deeper one.

## Checks

tests/scheme/language/random_programs_test.scm compares compiled code with a 20-line interpreter on
programs with loops, assignment, escapes and re-entered continuations. 30,000 seeds agreed.
