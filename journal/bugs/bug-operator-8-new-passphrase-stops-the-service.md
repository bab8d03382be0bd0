# A new passphrase stopped the signer's next start

**Found by** the report `operator`, on real processes.

**How it showed.** `signer passphrase` exited with 0, and the service then failed to start.

**Cause.** The command left the service's copy in `/etc/credstore` as it was.

**Fix.** It replaces that copy if the copy opens the keys. Otherwise, as with a TPM, it says that the service needs the new passphrase. `doctor` still does not try the copy.

**Test.** `TestANewPassphraseReplacesTheServicesOnlyIfThatIsTheOldOne` and `signers/new-passphrase-stops-the-next-start`.
