# A relay cut the path of a machine that `revoke-keys` had kept

**Found by.** The report gate-2.

**Showed as.** Relayed traffic stopped for 1.5 s.

**Cause.** The relay went on judging the credential with which the call had begun.

**Fix.** The relay takes up the new vouch, as both ends do.

**Test.** `TestARelayKeepsThePathOfAMachineThatIsVouchedForAgain`.
