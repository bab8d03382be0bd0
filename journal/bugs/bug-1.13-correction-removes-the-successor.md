# 1.13 Correcting a cut-off removed the honest successor

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The rebuilt host had the stolen signer's name. `revoke-keys` with an earlier cut-off removed it, and left the thief's machines in.

**Cause.** A current signer won over a removed one of the same name, in silence.

**Fix.** Wherever a removed signer can be meant, a name that means several is refused with their keys. Votes and refills still take it for the current one. Cost: such a signer is removed or listed by its key.

**Tests.** `TestANameThatASuccessorHasTakenRemovesNeither`. From outside: `corrected-cut-off-removes-successor`.
