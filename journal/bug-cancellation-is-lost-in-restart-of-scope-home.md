# A cancellation was lost when its home restarted

- **Found by:** a model tester.
- **Symptom:** A cancelled task on a node that was cut off ran on after its return.
- **Cause:** Only the memory of the caller's node had the cancellation, and a holder closed a scope whose home had exited.
- **Fix:** A home gives a cancellation that a holder has not acknowledged to servers on up to three machines, which repeat it for 24 hours. A holder keeps the scope while it has members.
- **Cost:** One acknowledgement per holder of a cancelled scope.
- **Limits:** It is still lost if the home crashes within 0.5 s, or if all those servers restart too.
- **Test:** `cancellation_is_lost_in_restart_of_scope_home`, `Scopes.AreCancelledOnANodeThatReturnsAfterTheExitOfTheirHome`
