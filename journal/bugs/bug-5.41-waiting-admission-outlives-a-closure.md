# 5.41: an admission that was waiting outlived its depot's closure (partly open)

**Found by** independent testing of restores, and of a record of requests, by a model. It is the end of KS12, and 0.7.0 has it. The record's judge had excused it as concurrent.

**How it showed.** A machine asked to join during an outage, and its issuer was then paused. `token withdraw --depot`, or a `revoke` that emptied the depot, exited with 0 on another signer. The issuer went on, and the machine was admitted at the next height.

**Cause.** Only the issuer knows which tokens a closure ends, and it judged once, before it signed. The signed update was good for ever, in its queue or at any replica.

**Fix.** The update names the mark of the depot's next closure, in a proviso (`core/proviso`). Once the log has that mark, no replica proposes the update and no signer votes for it. The issuer drops it, gives its number to the next, and judges its machines again.
A proviso is an admission on a token of no uses, which 0.7.0 seals as a refused item. So the format and the rules of a block are unchanged.

A label's mark is secret, and `--lost` can be repeated, so neither fits a proviso. But both run on the issuer. It now withdraws by key the tokens of its own waiting admissions, and seals a re-vouch of nobody before its last mark. After that, no update from an earlier run or disk has a place in its sequence.
Permits do not share the fault: nothing that they allow waits in a queue.

**Cost.** An update has one more admission's bytes and two signatures to check for each depot whose token it uses, and twice that after a recovery. `log` leaves them out, but 0.7.0's shows them as refused. Withdrawing a label logs one more update.
A leader of 0.7.0 that holds a lapsed update offers it until its pool forgets it, which by its constants is 20 s after the issuer last asked. Upgraded signers seal nothing meanwhile, so upgrade the replicas first.

**Left.** An issuer of 0.7.0 writes no proviso. A leader of 0.7.0, or a lying one, may put the admission in the closure's own block, where the receipt's height shows it. Refusing that block would stall such a leader for good.

**Not taken.** Dropping the update in the issuer or the replicas alone: the issuer sends it again before it reads the closure, and replicas are not trusted. A mark that clears each token after a closure: an issuer of 0.7.0 would never log it.

**Tests.** `lapse_test.go` in `role/signer`; `tokens/waiting-join-outlives-depots-closure`, `tokens/queued-admission-outlives-closure`. The judge has lost its excuse.
