# `gradient` drew memoized scenarios again

- **Found by:** A model tester, in the first version of [the rule for `memoize`](memoize-inputs.md).
- **Symptom:** A plain call and two gradients gave three prices.
- **Cause:** Each gradient began with an empty cache for every procedure.
- **Fix:** Only a procedure that reaches a differentiated number, itself or through a parameter binding, gets one.
- **Test:** The case `gradient_redraws_memoized_scenarios`.
