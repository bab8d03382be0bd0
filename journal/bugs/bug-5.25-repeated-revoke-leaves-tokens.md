# 5.25 to 5.29: a depot's closure went by the first command, and by the signer that took it

**Found by** independent testing of depot closures, by a model (5.25), and by readings of that code, by models (the others).

**The rule.** Unless `--keep-tokens` is given, a depot's tokens end with each command whose plan names the depot, and with each seal that empties it. Nothing else ends them.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 5.25 | A repeat said that it withdraws a depot's tokens, and they still worked | It reused the first command's closing, plan and all | Each command sets the plan and the result anew |
| 5.26 | A proposer stopped in an outage, the others approved, and the token let a machine in | Only its unsealed mark said that the proposal closes depots | The proposal carries that, in a header of its file and in a signed message. Whoever submits it logs the mark first. |
| 5.27 | Retiring a dead signer revoked a depot's last machine, and the token still worked | No command's closing covered it | Such a change carries the same wish, and its plan names the depots |
| 5.28 | A signer died between a lone revocation's seal and its closure. Old tokens worked, and newer ones died when it came back. | Only proposals had a mark | A lone revocation whose plan names a depot has one too |
| 5.29 | `--keep-tokens` on a full disk was undone when the disk was mended | The signer added its last closings to those on disk, where one had ended | It takes them in place of those. The mark that keeps tokens is stored like any withdrawal. |

5.28 and 5.29 were shown in the simulated cluster only.

**Cost.** One more update for a lone revocation that empties a depot. One short message and one row for a proposal. A dead signer's `--keep-tokens` is lost with it, so its retirement ends those tokens, and says so first.

**Tests.** `TestADepotsTokensEndWithAPlanThatNamesItOrASealThatEmptiesItAndWithNothingElse` mixes commands, repeats, approvals, outages, restarts, full disks, a stopped signer and `--keep-tokens`; `DEPOT_SEEDS` sets how often.
The other tests in `closing_rule_test.go` have one bug each. From outside: `restores/repeated-revoke-leaves-tokens`, `restores/stopped-proposer-leaves-depot-open`, `restores/retirement-leaves-depot-open`.
The property at first passed over 5.25: it looked only at the end, when a later closure had hidden it.

**The simpler design, not chosen.** An issuer could refuse any token from before a revocation that emptied its depot, unless a mark keeps it. Closings, their rows and the marks that close would all go.
But 0.7.0 writes no mark for `--keep-tokens`, so every token that it had kept would die in the upgrade, and its issuers would still need the closure. It is the design to take once no signer of 0.7.0 is left.
Closing whenever a proposal's mark is missing fails too: after an outage it races the mark that keeps.

**What is left.** In each case the command has not succeeded, and its repeat on any signer closes the depot.

- A proposal that a signer of 0.7.0 completes, while the proposer's mark is unsealed and the proposer is off.
- A denial that signers approve unasked, because the retirement's proposer lacked it. That became 5.35, and is fixed.
- A lone revocation's signer that loses its disk before the mark is sealed. Two lone revocations that empty a depot together, when neither signer had heard of the other's, have no mark.
