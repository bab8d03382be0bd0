# Shares of a permit

**The problem.** A permit that several signers accept has one daily limit, and a revocation must wait for no quorum. [The first design](tokens-at-any-signer.md) let each signer take a share from its own head. On real processes a permit for 8 revoked 10 to 14 with no fault, and one for 10 revoked 20 after a cut.

| Option | Why not |
|---|---|
| Seal a charge before each revocation | Exact, but nothing is revoked without a quorum. |
| Fixed parts, which the others give up for the day once one signer needs more | Exact. But with a limit of 10 and four signers, the third revocation at one of them leaves all four with no share until midnight. Not built. |
| Charge first, and then wait for the others to shrink their shares | If one is silent, the refused request has spent the day all the same. Not built. |
| **Ask for room, wait, and then charge** | Chosen. |

**The design.** A signer's share is an equal part of what the day had left at its own last sealed record. That record lists all that the signer has done, so any head bounds what the signer can do at that head or below. A signer acts only if all that it knows of, and all that the others' shares may hide, fit in the limit. Whichever signer acts at the highest head has then counted every other act.

To ask for room, a signer seals a charge with blank entries, which the log counts as nothing. The others answer with a charge whenever that would shrink their shares, and after each acceptance. The log's rules and formats are unchanged. The charge that used to follow each revocation is gone, since a signer cannot use its share while a charge of its own is unsealed.

Of 16 random runs of acceptances, requests and cuts, 3 passed a limit of 6 before the change, and none after it.

**What it costs.**

- A silent signer's share cannot be used until it answers or is removed. A dead issuer cannot be told from one that is cut off and serving, so an acceptance is of no use until the issuer has answered once. An operator can still revoke on any signer.
- A signer of 0.10.0 does not answer. The bound is exact, and the whole limit usable, only once all that share the permit are upgraded.
- Room that a request asked for stays out of the others' shares for 6 s after it. The asker then withdraws it with a charge, and the others charge to take it back. At first it stayed until midnight (tiller-10). Withdrawing it at once would starve distant signers, whose answers come only in time for a retry. If the asker dies meanwhile, the room stays until it returns.

**What is left.** A signer forgets an unsealed charge when it restarts. If that charge is sealed later and the signer is cut off just then, it can use its earlier share. A disk that is restored while a revocation is known to no other node forgets that revocation's count.

**A wrong guess.** A first test expected a signer to have only half of the limit while the issuer was silent. It had more, because an earlier refused request had made the issuer leave room.
