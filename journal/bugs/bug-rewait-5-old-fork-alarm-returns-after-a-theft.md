# rewait-5: a settled fork's alarm returned after a theft

**Found by.** Testing of the latest fixes, on real processes.

**Showed as.** A lost `sign --again` was repeated on a signer that was later removed as stolen. The alarm blamed the lost branch, and asked for another vouch.

**Cause.** The alarm asked only whether the machine was cut off.

**Fix.** The machine must also still have the voucher that it had at the fork.

**Wrong guesses.** None.

**Cost.** None.

**Tests.** `TestALostVouchIsNotBlamedForAnotherSignersRemoval` and `forks/old-fork-alarm-returns-after-a-theft`.
