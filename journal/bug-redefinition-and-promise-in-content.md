# `define` missed an unforced promise, and reset a forced one

- **Found by:** A model tester, and a model developer for the forced promise.
- **Symptom:** A promise in a shared cell's content used an old definition. One that had been forced ran again.
- **Cause:** Detachment stopped at promises, but replaced the state by which the process finds the result of a read-only promise.
- **Fix:** It passes through promises, and stops at a state that the process has forced.
- **Cost:** One look-up per pair that such a `define` examines.
- **Tests:** The cases `redefinition_misses_promise_in_content` and `redefinition_forces_promise_again`.
