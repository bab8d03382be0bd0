# One signer's proposals stopped the tokens of any number of signers

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** No signer admitted on the tokens of two absent issuers, whose removal one signer had proposed.

**Cause.** `Suspects` took every open proposal.

**Fix.** A proposal with one approval counts only against the first signer that its proposer named.

**Test.** `TestOneProposerStopsTheTokensOfOneSignerOnly` and `trust/one-proposer-stops-many-signers-tokens`.
