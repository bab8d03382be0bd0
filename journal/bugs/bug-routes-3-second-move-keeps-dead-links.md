# routes-3: a second move left dead links standing

**Found by.** The report routes.

**Showed as.** With the replicas down, a laptop replaced its links 2 s after its first move, but kept them for over 10 s after its second. Calls to it waited for up to 10 s, and a revocation took 4 to 8 s.

**Cause.** The agent watched only the address by which it is known. After a move it has none until a replica answers, so it could not lose one.

**Fix.** Each link of the overlay remembers its own address, once the host has been seen to have that. The agent's check of addresses replaces the links whose address is gone.

**Wrong guesses.** Closing every link whose address `Usable` rejects would close sound ones at each check: those inside another link, those from an address that is on no interface, and those from a deprecated IPv6 address.
A simulated test that timed a denial after each move passed without the fix too, and was dropped.

**Cost.** If an interface is down at a check, its links are dialled again, even if they would have survived.

**Tests.** `calls/second-move-keeps-dead-links`, and `TestOnlyTheLossOfItsOwnAddressClosesALink`.
