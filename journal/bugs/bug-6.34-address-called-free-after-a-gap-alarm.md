# 6.34: just after a gap alarm, `revoke` said that no machine had an address

**Found by** independent testing of the record against the promises, by a model.

**Showed as** "no machine has the name, key or mesh address", with exit 5 and no denial, for a machine that had joined in the lost blocks.

**Cause.** A signer starts to fetch the later roster only when it raises the alarm. `revoke` looked once, and then waited for a quorum that could not come.

**Fix.** A server that knows of a sealed head and lacks its roster says so of any mesh address. `revoke` waits for that roster, within `--timeout`, unless the addresses already lead to current machines.

**Cost.** If no machine gives the roster, such a `revoke` takes all of its timeout to exit with 5.

**Tests.** `TestAnAddressIsNotCalledFreeWhileALaterRosterIsMissing`, `TestRevokingAnAddressWaitsForTheRosterThatHasIt`; `recovery/address-is-called-free-after-a-gap-alarm`.
With no machine paused the script did not show it: on one host the fetch takes milliseconds.
