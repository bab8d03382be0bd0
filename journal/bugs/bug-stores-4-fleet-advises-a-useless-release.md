# `fleet` advised a release that ended nothing

**Found by** the report `stores`, on real processes.

**How it showed.** After the end of old agents, a machine kept a stolen signer's old denial. `fleet` advised `signer release`, again and again.

**Cause.** Only a dismissal ends such a leftover. Machines did not say what they held, and the server took any denial of one signer for a hold.

**Fix.** The machine adds a second, nameless signer to its answer. So a server of 0.10.0 gives the right advice too. An agent of 0.10.0 does not add it.

**Test.** `TestAMachineSaysIfNoReleaseEndsOneSignersRevocation` and `upgrades/release-leaves-an-old-denial-in-force`.
