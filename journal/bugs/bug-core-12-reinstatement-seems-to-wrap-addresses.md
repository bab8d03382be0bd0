# After any reinstatement, a heal revoked a machine that the rival never had

**Found by:** the report `core`, on real processes.

**Showed as:** A newcomer that had been revoked and reinstated was revoked by a heal.

**Cause:** More admissions than addresses was taken to mean that the addresses had wrapped. A reinstatement is an admission that takes no address.

**Fix:** Addresses have wrapped only if a slot or an epoch shows one above the last, or the admissions exceed the whole range.

**Cost:** None.

**Test:** `TestAReinstatementDoesNotMakeAddressesSeemToHaveWrapped`, and `forks/reinstatement-makes-a-heal-revoke-a-stranger`.
