# KS4: a full disk and a restart forget part of what was enforced

**Found by** reading the project's own records, and shown on real processes, by a model.

**Showed as** traffic with a replaced key, and with a revoked newcomer whose slot had been filled again.

**Cause.** The journal listed who was out, as far as two rosters could say that and as far as there was room. Whatever it left out passed.

**The rule.** What the record cannot tell of a slot, that slot's machine must prove.

**Fix.** For each slot that an unstored head changes, the record has 4 bytes of the credential that is current. Any other is refused. For a re-vouched machine they are of its node key,
since it may not know its new vouch. That replaces the guessing of who might have been re-vouched after a jump. Short of room the record drops tags and then slots, and such a peer needs a page as new as that head.
A denial that does not fit is noted, which makes the next start [unsure](bug-KS3-KS5-KS8-a-restart-forgets-whom-it-shut-out.md). Records of 0.6.0 and 0.7.0 are read as they are.

**What failed.** With tags alone, `TestV5AMachineThatMissedItsOwnRotationIsHandedTheProof` failed on a full disk. It had passed only because the replaced key was let in.
Only a verified page can show a machine its new key, so the journal now also keeps the head as a jump when a peer has rotated.
Keeping it for every head gains nothing, and across a re-vouch would leave the machine without its own credential.

**Cost.** Up to 48 KiB written for each head on a full disk, where it was 4. Beyond about 3,000 new credentials, some peers that are themselves behind wait for a newer page.
Without the jump, a peer that has missed its own rotation is refused until one of the two has that head: it looks the same as a copy with the old key.

**Tests.** `TestAFullDiskRefusesExactlyTheCredentialsThatAnUnstoredHeadDoes`, `TestWhatAJournalHasNoRoomToTellMustBeProved`, `TestExclusionsThat070StoredStillHold`, `TestAPeerThatMissedItsRotationIsShownItAfterARestartOnAFullDisk`
and `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes`. The fleet's judge has lost its excuse for an unstored head (KT3).
In `e2e/outside/machines`: `full-disk-forgets-replaced-key` and `full-disk-forgets-revoked-newcomer`, each also with `reboot`.
