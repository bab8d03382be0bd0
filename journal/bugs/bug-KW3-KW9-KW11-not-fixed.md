# KW3, KW9 and KW11: looked at, and not fixed

**Found by** reading the project's own records, by a model.

**KW3: `audit --at TIME` answers from false stamps that stay in order.** An exported log holds no other time, so nothing in it can show that they are false. The answer already says that only its height is proof.
Signers could refuse a block whose date is far from their own clocks. That would help no log that exists, and sealing would then need clocks.

**KW9: the clone alarm is false after three chained restores, or a rollback with memory.** Each leaves the disk and the log exactly as two copies would, so no rule that reads only those can tell them apart.
[The earlier entry](../clones-and-weekly-rotation.md) has the rules that were tried. The same goes for KS21, copies that swap only twice.

A second reading, by a model, found that this proves too little: a machine chooses its keys, and so could make the logs differ. In a chain of restores, the key that displaces a disk was made by that
disk's own future. Between copies it was made by a disk that had taken the slot back since. A disk could draw a secret each time that it takes its slot back, try keys until some bits of one match that
secret, and count no loss to a key with its own mark. That would end the false alarm for a chain. Eight bits cost 256 key generations for each later rotation.
It would not allow an alarm at the second loss: one backup that is restored twice loses to a foreign mark, just as a copy does. So KS21, and the rollback with memory, stay as they are.

**That was then tried in a simpler form, and undone.** Four bits of a public key named its lineage. A disk that had lost a key kept them when it rotated, and added one when it took its slot back. A loss to its own lineage did not count.
A chain of eight restores raised no alarm, two to five copies still raised it at the third lost key, and `three-restores-raise-clone-alarm` passed.
But a thief runs its own program. It can choose the victim's lineage each time, and so share the slot unnoticed for good, which `security.md` promises it cannot.
A secret mark only makes that a matter of luck: with the 8 bits that a rotation can afford, one turn in 256 goes uncounted, for honest copies too. The machine cannot tell such a turn from a restore.
So any mark trades a false alarm, which stops no traffic and names restores as a cause, for a missed one. **KW9 stays open.**

**KW11: honest sources were blamed for a state that does not match its header.** It did not show in the logs of 1,199 seeds of the fleet's simulation.
My guess was a tag that matches by chance. But tags have 32 bits, which is far too rare, and leaving the warning out for a jump by tags would only have hidden real faults.
