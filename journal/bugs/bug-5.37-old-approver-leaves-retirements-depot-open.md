# 5.37: an approver of 0.7.0 left a retirement's depot open

**Found by** independent testing of depot closures, by a model.

**How it showed.** A retirement's plan said that it withdraws a depot's tokens. A signer of 0.7.0 gave the last approval, and they still worked.

**Cause.** Only the signer that submitted a change logged its mark, and the old one knows no marks.

**Fix.** A signer logs the mark as soon as it proposes, approves or imports such a change.

**Cost.** One update, also for a change that is then discarded.

**Left.** The mark is not stored, so the depot stays open if it is not sealed before the old signer's submission. An unasked revocation (5.35) that an old signer submits first has no mark either.

**Tests.** `TestAChangeLogsItsMarkBeforeItsLastApproval`; `restores/old-approver-leaves-retirements-depot-open`.
