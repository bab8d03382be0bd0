# 5.1 A depot that was emptied in steps kept its tokens

**Found by** independent testing, by models, of the daily tools, of the authority, and of the clients' record.

**How it showed.** Two commands emptied a depot: at once, or in an outage, or one by approval. Its token then let a revoked host join again.

**Cause.** `revoke` asked once, before it acted, whether its own machines were the depot's last. Denied and proposed machines counted as staying, and a repeat did not ask.

**Fix.** The command tells its signer what it is about to revoke, and the signer keeps that on disk until it is sealed. A depot is owed a closure if the block that revoked
the command's last machine there left none of those that it had, and no closure has been sealed since. That is a fact of the log, so a repeat on any signer reaches the same verdict and cannot close twice.
While a revocation waits for approvals the depot is still closed at once, now counting machines that are denied or proposed.

A join that had waited out an outage beat the closure, since both go on when the quorum returns; the simulation showed it. An issuer now has such applicants ask again while all of the depot's
machines are denied, and for 5 s after the last is revoked. A depot whose name no server knows after a recovery is closed under the roster's short form of it (KS12).

Cost: a row on the signer for each `revoke`. A token that is issued between a proposal and its last approval ends with that approval. With `--keep-tokens`, an older token waits up to 5 s,
or for as long as the last machine's denial is unsealed.

**Tests.** `TestADepotsTokensEndOnceHoweverRevocationsEmptyIt` (random orders, outages and restarts), the others in `closing_test.go`, and `TestADepotWhoseNameIsLostIsClosedAllTheSame`. From outside: `daily/depot-emptied-in-steps` and `authority/depot-emptied-in-steps-keeps-tokens`.

**Not chosen.** Having issuers derive the closure from the revocation alone needs a mark for `--keep-tokens`, which a signer of 0.7.0 does not write, so its kept tokens would die in an upgrade.

**What is left (KS12).** If the signer loses its disk before the closure is sealed, the log is the same as if `--keep-tokens` had been given. The command has then not succeeded, and its repeat closes the depot on any signer.
An admission that was signed before the closure can still be sealed after it; the two are concurrent.

**KE1** is no bug by this rule: revoking a depot's only machine ends its tokens unless `--keep-tokens` is given, and the plan says so.
