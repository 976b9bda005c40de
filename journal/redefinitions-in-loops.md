# Redefinitions in vectorized loops

## Problem

A desk VaR cost the servers 147 ms of CPU, and 70 ms when no client ever redefined its pricer. One job in ten follows a change of structure, and a client keeps its definition, so after a few minutes nearly every
job brings code that no executor has seen. In a profile, 49% of the servers' samples were the scalar tier, 9% vector code and 10% compilation. Earlier profiles missed this, because their runs were short or had few clients.

The loop site had been designed for one user:

- A mismatch started a new profile from nothing. The variant then met the book's other paths one by one, in 3 to 5 compilations of 1 to 3 ms each, on each executor.
- Its debt allowed compilation for 2% of the loop's time. After a few small jobs, a large one ran scalar for 50 ms per millisecond of debt.
- Mismatches drained the credit, which disarmed the loop for every client.
- One iteration over 2,000 positions takes 1.8 ms to profile, which the budget granted after 36 ms of scalar time.

The floor is the job without redefinitions. An executor's share of a what-if is 0.3 to 1.5 ms of scalar work, so there no compilation can ever pay.

## Options

| Option | Verdict |
| --- | --- |
| Ship machine code or profiles between nodes | Not built. Code embeds addresses, and nobody has a profile yet: the client never runs the pricer, and a job is usually the first of its code. |
| A lane call of the redefined procedure | Not built. The evaluator takes 100 ns per lane, more than the whole scalar valuation. |
| **Inherit the profile**, and replace only the scopes of the redefined procedure | Built. One compilation per definition and executor. |
| **Abbreviate a profile** at its limit, by taking the single exit of each inner loop | Built. It was rejected in [background-compilation](background-compilation.md), because lengths would be wrong. That matters only for private memory, so such a site stops abbreviating. A missed path costs a second profile. |
| **Recompile after 0.4 compilation times of unserved iterations**, on the worker | Built, for loops with an estimated gain of 3 or more. Running scalar beside a background compilation doubles its cost, and saves a sixth of its latency. |
| **Call the redefined procedure as a formula**, from a variant that serves every definition | Built. The formula is translated by the same intrinsics, takes no profile and no code generation, and runs as a list of vector steps. |
| Compile the callee as a loop of its own, called from the outer body | Not built. It would cover any callee, but its setup of about 300 ns would be paid per 10 lanes. |

## Results

16 nodes on 8 cores and 40 clients, with jobs of all shapes one after another, after 150 to 500 jobs of warm-up. The host's load was 25 to 60 on 32 cores, so only CPU times are given; one run per figure.

| Server ms per job | Before | The three changes of policy and profile | And formulas | No redefinitions, before |
| --- | --- | --- | --- | --- |
| Desk VaR | 147, 148, 162 | 119, 122, 129 | 80 | 70 |
| Its busiest node | | 24-29 | 17 | |
| Desk VaR on 2 nodes and 1-4 shards | 74 | 56 | | 43 |
| What-if | 24.2 | 24.8, 24.9 | 15.5, 17.6 | |

Alternating runs of the final code at a host load of 120 to 130 gave 156 and 157 ms before against 93 and 90 after for a desk VaR, and 20.5 against 14.8 for a what-if. They include the changes of [fixed-cost](fixed-cost.md).

## Wrong guesses

- I expected the first three changes to close the gap. They did for jobs on few executors. A wide job still paid one compilation, or its scalar time, on each executor, and a what-if paid both for nothing: 18% of its CPU compiled, and 2% ran vector code.
- The first formula ran one primitive per step. Each broadcasts three operands, which dominates at 10 lanes: formulas took 19% of the vector time. One function now runs the common steps.
- Short batches were judged against the cost model alone, whose times are those of an idle Zen 5. On a busy Xeon, the pricing loop was disarmed as "no faster" 25 times in 500 jobs, at a real gain of 2 to 3. A loop with a large estimated gain now gets a trial instead.
- A closure whose captured floats change at each call was translated again each time, which reset the time that triggers inlining, so it stayed a formula forever. The time now survives a translation, and repeated specializations back off exponentially.

## What remains

- A formula has one or two float arguments, no loop, no check and no data structure. Any other redefinition costs each executor one compilation, if its share is over about 0.6 ms.
- The native tier still compiles the caller's path for each definition (1-6% of the servers' time), and a nest is compiled up to 12 times before it gives up.
- A loop that reaches a node for the first time still discovers its paths one by one. On 150 separate machines, that is most jobs of a short run.

## Current rules and thresholds

The variant for a redefined callee inherits the profile of
the procedures that have not changed, and is compiled once the new definition has run for about half a millisecond. If that maps one or two floats to a float by arithmetic and branches, the
variant calls it as a *formula* (`compiled_formula.h`), so that later definitions run vectorized without any compilation. One that runs for long is then inlined again.
