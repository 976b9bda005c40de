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
