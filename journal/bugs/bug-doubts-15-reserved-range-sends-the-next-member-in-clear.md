# Past a reserved range, TCP for the next members left in clear

**Found by** the report `doubts`, on real processes.

**How it showed.** After two admissions, a guest network read a laptop's call to a database.

**Cause.** Addresses over 262,144 beyond the head's last were taken for unused. A reserved range, or four months away, made that wrong.

**Fix.** The margin is deleted. See [visited networks](../visited-networks.md).

**Test.** `TestAnAddressInTheRangeGoesToTheNetworkOnlyDuringALogin`, and `field/reserved-range-sends-the-next-member-in-clear`.
