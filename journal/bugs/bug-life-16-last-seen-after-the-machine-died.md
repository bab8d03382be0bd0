# A signer that was cut off dated a machine at the heal

**Found by** the report `life`, on real processes.

**How it showed.** `show` said that a machine was seen 60 s after it was killed.

**Cause.** The signer used a block's date only if it knew that it had been behind.

**Fix.** It always uses the date. A replica that gives an early date could as well have withheld the update.

**Test.** `TestASignerThatWasCutOffDatesAnAdmissionByItsBlock`, and `ends/last-seen-is-after-the-machine-died`.
