# After the relays lost power, hidden depots could not be called for 20 s more

**Found by.** The report branchsite-5.

**Showed as.** A first call took 19 s, although the relays were ready.

**Cause.** A relay cannot dial a hidden depot, and in a quiet network a root that had a replica tested its links to the relays only every 25 s.

**Fix.** The first root of a depot asks one relay for a sign of life after 3 s of quiet, unless a replica has been able to dial that root. Silence there already made a root test the other relays.

**Cost.** By arithmetic, about 15 MB a day for each hidden depot, and 100 small requests a second at the relays for 300 depots. A small depot that follows another does not pay this, since there may be thousands, and still waits up to 30 s.

**Test.** `TestADepotIsCallableSoonAfterTheRelaysHaveLostPower`, and `relays/rebooted-relay-carries-no-call`.
