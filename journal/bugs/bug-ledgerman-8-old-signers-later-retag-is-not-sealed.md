# During the upgrade, a later retag by signers of 0.10.0 is not sealed (open)

**Found by** the report `ledgerman`, on real processes.

**How it shows.** An upgraded signer's `tag` ends a proposal to the contrary. A new proposal for that machine, made on a signer of 0.10.0, is approved and never sealed.

**Cause.** A proposal's nonce shows that it follows a barrier, and 0.10.0 always drafts a low one.

**Not fixed.** Nothing else in a proposal of 0.10.0 says when it was made. To let it pass would also let an earlier one undo the `tag`, which is worse. Propose the change again on an upgraded signer. Signers of 0.10.0 can approve that (run once).

**Test.** `upgrades/old-signers-later-retag-is-never-sealed`, an expected failure.
