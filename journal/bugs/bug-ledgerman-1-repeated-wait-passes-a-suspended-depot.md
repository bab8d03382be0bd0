# A repeated wait passed a suspended depot

**Found by** the report `ledgerman`, on real processes.

**How it showed.** A first `revoke --wait` exited with 5 for a depot that was cut off and suspended. The repeat exited with 0, while the depot talked to the revoked machine.

**Cause.** The fix for tiller-7 counted suspended machines only if the wait was given some machine. A repeat acts on none, so it gave none.

**Fix.** Every wait for a refusal counts them. `resume` and `reinstate` have their own wait. A repeated `suspend` passes on the machines that were suspended already, so it leaves out the same ones as the first run.

**Test.** `monitoring/repeated-wait-passes-a-suspended-site`.
