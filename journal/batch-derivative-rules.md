# One set of derivative rules

## Problem

A batch had its own copy of each formula, and let NaN stand for 0. That made the product of an untaken branch's 0 and an infinity cheap, but it also erased each true NaN,
and with it [the error of `expt`](bug-vectorized-expt-drops-derivative.md).

## Options

| Option | Verdict |
| --- | --- |
| Fail each lane with a partial derivative that is not finite | Rejected on paper. `(sqrt (max 0.0 variance))` has one in many steps of a Heston path. |
| Fail each lane with a NaN partial derivative | Rejected on paper. The partial derivatives are added after the stores are scheduled, where nothing may fail. It also misses a NaN adjoint. |
| **The scalar formulas and the scalar product** | Chosen. |

The formulas in `math/derivatives.h` are templates, which `ChainRule` instantiates with a type that adds nodes. Each product, in the generated code and in the row kernels, is 0 if a factor is 0, as in `multiply_derivatives`.
A NaN then needs no special case. Only `expt` has a second formula, which avoids another power. It applies to normal numbers and to a base of +0.0, and other lanes fail.
The table of special points found that the base -0.0 must be among those: with the exponent 1e-200, the scalar rule gives -inf.

## Cost

A product has two more comparisons, and a sum two fewer. The compiler's estimates for 91 loops inside `gradient` rose by 0.5% on average and by at most 7%.
The [measured times](loop-accesses.md#cost) rose by 2% and 6% in two noisy series.

## What still differs

A batch adds terms in another order. So at a point where a derivative is infinite, one tier may cancel two terms that in the other give NaN.
A result whose partial derivatives are all 0 leaves a batch as a plain float, so `exact` of it raises only in the scalar tiers. No derivative is lost by that.
