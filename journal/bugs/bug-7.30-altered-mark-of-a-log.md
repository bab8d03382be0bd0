# 7.30: one altered digit in `held-a-log` keeps a signer from voting

**Found by** a review of what signers store, and shown on real processes, by a model.

**Showed as** a signer that waited for height 9 of a log that ended at 2, after a joint start of just a quorum. Nothing was sealed, it advised `recover`, and `backup` refused its directory. With all four signers up it did not show.

**Cause.** The file had no checksum, so any damage that left it valid JSON was believed.

**Fix.** It has a CRC-32. One that does not match counts like one that cannot be read: the network is not new, and no height is claimed. It is still a restore if it says so or is a copy. A file without the field is read as before.

**Cost.** A damaged file no longer tells of an old store, even if its height is intact. `last-vote` still does.

**Tests.** `TestAnAlteredPastClaimsNoHeightAndOneWithoutAChecksumIsRead`. Script: `audit/altered-mark-of-a-log`. `trust/thief-claims-lost-blocks` now clears the checksum, so that its false height is still believed.
