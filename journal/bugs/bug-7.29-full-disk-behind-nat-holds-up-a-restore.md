# 7.29: a full disk behind NAT held up a restore

**Found by** a model's report, and then shown on real processes.

**How it showed.** Every server was restored. A machine that could not be dialled ran with a full disk. The signers waited, and said that a machine of its depot had not answered, until that disk had room or `recover` was run.

**Cause.** A poll's signed answer has the stored head, and one bit for knowing a later one. That may be above the signers' head, so they had to dial the machine.

**Fix.** Such a machine adds a second answer, with the height of the newest head that it has verified. It vouches if that is no higher than the signers' head; otherwise it is dialled as before.
The answer has the old form, so relays of 0.7.0 pass it on. It is signed for another purpose, so `fleet` and signers of 0.7.0 pass over it, and take no head for stored that is not.

**Cost.** One more signature and answer for each poll, only from a machine whose disk is failing and behind.

**Not taken.** Setting the bit only above the poll's own height. Nothing signs that height, so one replica could pass a machine with a later head off as having none.

**Tests.** `TestAMachineThatCannotStoreVouchesByTheNewestHeadThatItHasSeen`, `TestAMachineThatCannotStoreAlsoSignsTheHeightThatItHasSeen`; `restores/full-disk-behind-nat-holds-up-a-restore`.
