# `restore` left damaged keys and settings

**Found by** independent testing of restores, by a model.

**Showed as** exit 0 and "Start the node" with zeroed keys or a lost `config.json`, and a refusal when `card.json` was lost.

**Cause.** It took those files only if the directory had no key file at all, and needed the card to know whose directory it was.

**Fix.** `home.PlanAdoption` judges each file. Sound ones stay, and the others come from the backup. What is replaced is renamed, never erased. Without a card the keys say whose directory it is,
and sound keys of another node are refused. The mark of a restore is written first and the keys last, so an interrupted restore starts nothing wrong and can be repeated.

Two suspicions were tried on real processes. Of 150 restores, 107 were killed at random moments, and each repeat worked. A `data` that is a mount point or a link could not be renamed;
its files are now copied aside, for `restore` and for a damaged store alike.

**Tests.** `TestRestoreMendsEachFileAndErasesNone`, `TestRestoreTakesNoOtherSignersKeysForDamaged`, `TestAStoreThatIsALinkIsRestoredWhereItLies`. Script: `restores/restore-leaves-damaged-files`.
