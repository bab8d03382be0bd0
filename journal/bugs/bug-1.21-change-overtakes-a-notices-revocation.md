# 1.21: a change could overtake the revocation behind a notice of 0.5.0

**Found by** the upgrade test, which failed once in CI with "the blocked machine is trusted".

**Cause.** Signers that hold such a notice approve its revocation unasked. Two that became ready together approved at the same moment, so neither gave the last approval, and both waited a second or more for their turn to submit.
A change that was sealed meanwhile ended the notice, and the machine was in until the revocation followed. That order is read from the signers' logs; the delay is shown by the test below.

**Fix.** A signer that holds a notice sends out a fully approved revocation at once. From then on it holds changes back like any other denial.

**What is left.** A change that is sealed within the one trip that the approvals need to meet. A notice has no proof, so no signer may refuse a block for it.

**Tests.** `TestTheRevocationBehindANoticeWaitsForNobodysTurn`; `TestWhatOlderReleasesStoredOpensWhole`.
