# 4.32: a disk that took no writes since its backup revives the dead branch (open)

**Found by** independent testing of recent fixes, by a model. 0.7.0 has no shadow, and does not have it.

**Showed as** [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md) did, with no damage: one machine's disk was read-only from the backup to the fleet's restore, and its host was not rebooted.

**Cause.** The restored disk holds just what it held before, so the start goes on from its shadow, and offers that head to others.

**Why it is open.** The start sees the same files and shadow as after a plain restart on a read-only disk (KS3), so it must treat both alike. A file's birth would show a copy, but not a snapshot.
To give up the shadow's head in both would bring back replaced keys and secrets after every restart on such a disk, which takes one fault where this takes two. To wait in both would part machines that are cut off (P6).
What is left to try is to enforce such a head without offering it until another node shows it, or to keep a healthy machine from jumping to a rival branch. Neither has been tried.

**Meanwhile.** When servers are restored with the machines, reboot such a host before its agent starts.

**Test.** `machines/restored-fleet-with-read-only-disk-stops`, expected to fail.
