# A desk reported the effect `none` for a sealed revocation

**Found by** testing the clients, on real processes.

**How it showed.** `revoke --wait --permit` lost its signer's quorum during the wait, and said that nothing was done.

**Cause.** Each failure to judge a permit carried that effect, which is true of one call and not of a command.

**Fix.** Only the first check of a call that stands alone carries it.

**Test.** `api/desk-says-nothing-was-done`.
