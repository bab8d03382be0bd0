# A `suspend` that exited with 0 was undone by an earlier `resume`

**Found by:** core-1, in the testing of 0.10.0 on real processes.

**Showed as:** With two replicas down, `resume` timed out and `suspend` said that the machine was suspended already. The resumption was sealed later.

**Cause:** The command went by the sealed head, and so signed nothing.

**Fix:** The request is always logged, and a signer that has its own resumption under way signs a new suspension first. See [Requests that find nothing to do](../requests-that-find-nothing-to-do.md).

**Test:** `TestASuspensionDefeatsItsSignersOwnUnsealedResumption`, and `suspensions/earlier-resume-undoes-a-suspension`.
