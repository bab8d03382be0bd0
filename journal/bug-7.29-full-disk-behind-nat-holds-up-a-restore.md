# 7.29: a full disk behind NAT holds up a restore (open)

**Found by** a model's report, and then shown on real processes.

**How it shows.** Every server is restored. A machine that cannot be dialled runs with a full disk. The signers wait, and say that a machine of its depot has not answered. Making room on that disk ends the wait, and so does `recover`. A machine that can be dialled does not show it.

**Cause.** A poll's signed answer has the stored head, and one bit for knowing a later one. That may be above the signers' head, so they must dial the machine.

**Why it is open.** A fix needs the later height in the signed answer, which changes that message. No code was tried. Setting the bit only above the poll's own height would not do: nothing signs that height, so one replica could pass a machine with a later head off as having none.

**Test.** `restores/full-disk-behind-nat-holds-up-a-restore` is an expected failure.
