# opening-3: after a recovery, a revocation is reported under a stand-in's identity (open)

**Found by.** The report opening-3, on a network that was upgraded from 0.8.0.

**Shows as.** A machine rotates in the lost blocks and is off. `list`, the result of `revoke` and the `revoke` event give its true name beside an identity that it never had. A follower that matches `admit` to `revoke` by identity takes it to be still in. The machine is revoked. Release 0.9.0 does the same.

**Cause.** Descriptions take the name and depot from the remembered credential, and the identity from the stand-in. Without a binding, that identity starts with the entry's fingerprint.

**Not fixed.** Two designs were read through, and neither was built.

- Giving the real identity only in events is small: the ledger needs one row from the stand-in's identity to the real one. But the event would then match neither `list` nor the answer of `revoke`, as it does today.
- Giving it everywhere is right. But `control.Machine.Identity` is also the target that commands send back to revoke, and a stand-in's holds the height that the signer judges. That needs a second field, also in the binary form of lists, and a look at each comparison with a credential. An older command would build a wrong target from the real identity.

**Meanwhile.** A follower can match such an event by name and mesh address. The events' filter by machine finds it by its real identity.

**Test.** `opening/unknown-machine-gets-another-identity`, an expected failure.
