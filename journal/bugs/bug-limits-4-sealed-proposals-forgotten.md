# A signer forgot all but 64 sealed proposals

**Found by** the report `limits`, on real processes.

**Showed as** a `proposal wait` that exited with 4 after 70 had been sealed.

**Cause.** The shelf kept 64 settled proposals, while one signer may have 256 open.

**Fix.** It keeps up to 512, or 200,000 machines, and never fewer than 64.

**Tests.** `TestASignerKnowsAsManySealedProposalsAsOneMayHaveOpen`; `sealed-proposals-are-called-unknown`.
