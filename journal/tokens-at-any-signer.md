# Tokens and permits at any signer

**Problem.** With its issuer stopped, an imaged machine could not join, although a quorum ran. Retiring a signer ended every pipeline's permit, and one address before two signers gave 401 to half of the calls.
The rejected options were reasoned, and not built unless the table says so. Nothing here was timed.

**The danger.** A thief issues a token and hangs up. An honest signer admits the thief's machine, and the thief's cut-off misses it.

| Question | Rejected | Chosen |
|---|---|---|
| How does a cut-off reach that machine? | An operator adopts each issuer's tokens (the shelved design): nobody is there when the issuer fails. The removal revokes such machines: it misses those that join while it is approved, and cannot be corrected. | The credential names its *backers*, in three more bytes. Every test of a cut-off reads them. Agents of 0.9.1 cannot, so it waits for their end. |
| How many backers? | One. A thief's permit can fetch at a second signer and join at a third. | The token's issuer and the permit's. |
| Which height counts? | That of the token's record. A thief can derive the secrets of older permits. | That of the admission, as for a vouch. |
| May a retired issuer give tags? | By today's rules: the next unrelated change drops its name, and would bar every image. By its heir's grants: that could revive a barred token. | By the rules of its last epoch. The admitting signer needs today's grant. |
| Whose hoard counts an admission? | The voucher's: a thief's token could fill every honest signer's. | The issuers'. The admission then carries the token's signature, or a thief could fill theirs. |
| One limit on revocations | Each signer counts the log and the open denials: k signers that are asked at once allow k times the limit. Sealing a *charge* before every revocation is exact, and was built first, but a revocation must wait for no quorum. Fixed quotas are exact too, but one signer could never use the whole day. | Escrow: a signer acts at once within a k-th of what its head leaves, and charges afterwards. Beyond that the charge is sealed first. |
| One token for a retry at another signer | A second token, or 409: a failover is just when a retry comes. | The secret follows from the permit's secret and the idempotency key. So the holder of a withdrawn permit can work out the tokens that it fetched, which it was given anyway. |
| When does a replica ask another signer? | At once: the first signer back from an outage would overtake the issuer's unsealed withdrawal. | When the issuer has been away, and the other well, for 5 s. A signer that puts a join off comes last for 30 s. |

**What is left.** Shares from old heads can overlap with what others have since charged, so the bound is under twice the limit. An issuer that is cut off, and has not heard of an acceptance, counts alone. A stolen signer that runs sees the permits that are sent to it, and can use them elsewhere until they are withdrawn.

**Traps.** A backer cuts machines off only if it was stolen, or a retirement would shut out all that joined later. Tokens that a retirement ended under 0.9.1 must not come back with the end of old agents.
