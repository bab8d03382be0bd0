# `revoke` did not list the token of a machine that had been moved

**Found by** testing the operator's tools, on real processes.

**How it showed.** The runbook withdrew no token, and the thief joined again.

**Cause.** Only the tokens of the machine's present depot were asked for.

**Fix.** The signer adds the token that admitted the machine.

**Test.** `tokens/revoke-hides-a-moved-machines-token`.
