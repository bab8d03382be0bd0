# Ending every token for a depot

**Problem.** After the manual's "close a depot", a revoked machine joined again with the depot's old token. Only a token's issuer knew that it
existed, and the log withdraws tokens only by key.

| Option | Verdict |
|---|---|
| A new kind of update, which the log enforces | Changes a sealed format. An admission does not say when its token was issued, so the grant would change too. |
| Ask every issuer for its keys, and withdraw those | Fails while an issuer is down or has lost its disk. |
| Derive it: tokens end when a revocation leaves the depot empty | Atomic with the revocation, but a machine that joins between the proposal and its last approval keeps the depot from ever being empty. That is the very case to stop. |
| Numbered marks among the withdrawn keys, with the count noted in each token's record | Chosen. No format changes. A token without a record has the count 0, so a lost disk errs toward refusing. |

None was timed; they differ in what they get right.

`revoke` withdraws the tokens when it is run, and not at the last approval, for the reason in the third row. Any signer may withdraw
tokens alone, so this gives nobody a new power.

Two things were not in the first sketch.

- A signer that is behind picks a number that is taken, and closes nothing. The first build logged the mark twice, since the head is current after
  the first. `stale_signer_old_holder.txtar` then showed the other half: such a signer also takes a depot for empty when it is not. It now has its
  head confirmed first. The revocation does not wait for that.
- The log cannot judge such a token, so an issuer that has not seen the mark would admit. It too has its head confirmed, once for each batch
  of applicants. That adds a roll call to a join with a depot's token. An admission that was signed before the closure can still be sealed after it.

A closure that waited for its confirmation was at first only in memory, with a note to the operator. An independent check restarted the signer in an outage:
the revocation was sealed, the repeated command said "already gone", and the old token worked. The closure is now a row on the signer's disk until its
marks are. If that disk is lost too before the outage ends, only `token withdraw --depot` ends the tokens.
