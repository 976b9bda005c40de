# Shrinking the manual

## The problem

The README had 3,605 words, of which about 2,900 were a hand-written table of open bugs. The manual had 34,900 (`wc -w`, without the generated pages and
safeguards.md), and the target was 25,000. Limits were spread over ten pages, and pages for users held thresholds that no program can depend on.

## What was done

| Step | Result |
| --- | --- |
| The README links to the generated known issues | 596 words. Of its ten issues without a case, two are fixed (the silent `link`, the missed leave), two are narrower (the seeds, the cubic chain) and the rest moved unchanged. |
| Thresholds and rules of one class move to a comment in its `.cpp` file | About 5,000 words. This is nearly all of the reduction: the text was relocated, not deleted. |
| Limits on one page; examples that two pages had are removed | Saves little, since each limit was already short |
| In all | 29,900 by `wc -w`, or 27,400 without table rules and other markup. **The target is missed.** |

The wrong guess was that rewording would save thousands of words. The prose was already compressed to the point of being hard to read, and several passages
became lists, which are longer. What remains is behaviour that tests check, so it gets shorter only when the rules do:

- jobs.md, "When a node stops": five separate conditions for a rerun, with three retry budgets.
- guarantees.md, "A client that sleeps": nine rows, which differ by the kind of operation and of sender.
- shared-cells.md: the exceptions under which an operand stays atomic, and the six checked paths.
- storage.md: which unreachable machines a server does not count when it confirms a dataset.
- memory.md, "Mailboxes" and "Large values": a different result for each threshold and each way of sending.
- tables.md, "Reading CSV": the header and the trailer.
- language.md: the identity of a record type that a macro names.

The comments are in `.cpp` files so that the move recompiled only those files. Nothing checks that their figures match the constants below them.

## Following the manual as a new user

A model followed the manual to a VaR on three machines, simulated on one host. The third machine failed with "the name vm0 is already used", and the first two
shared one failure domain, because nothing said that such a cluster needs `--name-prefix` and `--machine`. Nor did the page on several machines say where the secret
comes from. Step 8 of the tutorial now has commands that work as typed. `--help` also gave 2000 as the default of `--batch-microseconds`, which is 4000.

## The second reduction, before 0.4.0

New features had raised the manual to 38,600 words. The counts are of all pages but the two generated ones, without table rules and other tokens that have no letter or digit.

| Pages | Before | After | How |
| --- | --- | --- | --- |
| For users | 25,600 | 24,400 | Thresholds of scheduling, caching and throttling moved to the journal entry of their design. Repeated examples and promises now have one page. |
| Internals | 11,400 | 7,400 | safeguards.md repeated `safeguards.h` and `safeguard_test.cpp`, and lacked three of their 169 rules. Other pages now name the header that describes a mechanism. |
| performance.md | 1,600 | 1,600 | |
| In all | 38,600 | 33,400 | 42,800 and 36,800 by `wc -w`. **The target of 25,000 is missed again.** |

What remains on the pages for users is mostly promises, limits and forms, so the list above still applies.

A model followed the manual again, and checked its file names, log events and metrics against the sources. The tutorial's commands gave the VaR, but it omitted the build, the
`PATH`, the columns of the CSV files and the cleanup, and step 2 named a node that the cluster of step 8 lacks. The files to copy lacked `alate-duckdb.so`, and the command for
an ephemeral machine failed without `--nodes`. No test runs the manual's shell commands.
