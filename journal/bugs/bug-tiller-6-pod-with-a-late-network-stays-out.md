# A pod with a late network stayed out after its term

**Found by** the report `tiller`, on real processes.

**How it showed.** A pod whose term had ended while it was down did not join at its restart, if its network came 3 s late.

**Cause.** It took its stored head as proof that it had been in since the start, and so waited for another restart.

**Fix.** It counts as in only once a head or a beacon has come.

**Test.** `ends/pod-with-a-late-network-stays-out-after-its-term`.
