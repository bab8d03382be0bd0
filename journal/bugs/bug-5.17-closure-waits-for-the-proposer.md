# 5.17 A depot's closure waited for the proposer, and then ended the replacements' tokens

**Found by** independent testing of the fixes to joins and tokens, by a model.

**How it showed.** The proposer of a depot's revocation was stopped before the last approval. A revoked host came back with a token from before the seal. When the proposer returned, it ended a token that was issued long after.

**Cause.** Only the proposer's disk said that the revocation was to close the depot, and a closure ends all tokens issued so far. The second half came with the fix of 5.1.

**Fix.** The proposer logs a mark for each proposal, among the withdrawn keys. Every signer that sees such a proposal sealed takes on the closing, and all reach for the same numbered mark.
A signer issues and honours a depot's token only once the closures that its log calls for are sealed, so no token can fall between the seal and its closure. That also ends the race of a `token create` straight after `approve`.

Cost: a `revoke` that needs approvals always logs one withdrawal, and each running signer may log the same closure. A signer reads its last 256 blocks when it starts.

**Tests.** `TestASealEndsTheTokensFromBeforeItAndNoOthersWhereverItsProposerIs`, `TestTheLastCommandSaysWhetherAProposalKeepsTokens`. From outside: `restores/closure-waits-for-the-proposer`.

**Not chosen.** Mailing the closing beside the proposal misses one that travels as a file. A closure that names a height cannot be looked up by key, and issuers of 0.7.0 would ignore the height.

**What is left.** A proposer that stopped before its mark was sealed is [5.26](bug-5.25-repeated-revoke-leaves-tokens.md).
An issuer of 0.7.0 does not wait for the closure, and a proposer of 0.7.0 logs no mark.
