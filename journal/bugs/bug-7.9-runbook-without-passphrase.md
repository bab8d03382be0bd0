# The hijack runbook left every signer down

**Found by** independent testing of restores, by a model.

**Showed as** "the signer's keys need a passphrase" from the runbook's `meshlock signer run --coordinator new.cards &`.

**Cause.** systemd hands the service its passphrase, and the runbook runs the signer by hand. The manual's own test has unencrypted keys.

**Fix.** `signer run` tries the service's file in `/etc/credstore` before it asks. That mends the line for permits too, and runbooks that have been copied.

**Tests.** `TestASignerThatIsRunByHandFindsItsServicesPassphrase`. Script: `restores/runbook-starts-signer-without-passphrase`, unchanged.
