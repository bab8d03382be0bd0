# 5.61 A `revoke` that had waited overruled a later `--keep-tokens`

**Found by** independent testing of the fix of 5.58, by a model. That fix brought it back; 0.7.0 has it too.

**Showed as** a dead token, after `revoke` and then `revoke --keep-tokens` had both waited on a signer that was cut off, and both succeeded.

**Cause.** The second command took the machine out of the first one's closing. The first took a depot that was not closed for one that a machine had joined, and closed it itself.

**Fix.** A closing notes each depot in which a later command has taken all of its machines. The command leaves those, and says so. It does not go by the marks in the log, since the later one's may not be sealed yet.

**Tests.** `TestACommandLearnsThatALaterOneKeepsAllOfItsDepot`, `TestARevocationWithdrawsTheTokensThatItsPlanNamed`; `record/waiting-revoke-overrules-a-later-keep-tokens`.
