# 8.30 Going back to 0.7.0 and upgrading again reset a sound connection (open for containers)

**Found by** a reading of the fix of 3.20, by a model. That fix brought it.

**How it showed.** A host was upgraded, taken back and upgraded again, with no reboot. A connection made in between, to a machine admitted since the first upgrade, was reset.

**Cause.** Such a machine gets only connections that are on record, and 0.7.0 records none.

**Fix.** That rule is there for the connections that cannot be found. The host's own can, and are ended with their machine as at a first upgrade. So each start puts them on record, except at an address that was cut.

**Left.** A container's connection is still reset, and so is any at an address that was cut before going back. New connections work. In both of these runs a segment with no record is for a machine that was admitted after the records began:

| Run | The connection began | It must |
|---|---|---|
| A | Before the first upgrade, with the address's last holder, and has been idle | Be reset (3.20) |
| B | Under 0.7.0 in between, with this machine | Go on |

Only the peer could tell them apart, and it is the one from whom A's bytes must be kept. The agent resets it.

**Tests.** `TestTheHostsConnectionThatBeganUnseenOutlivesADoubtButNotACut`. From outside, `machines/second-upgrade-resets-a-sound-connection`, which failed before. With `container` it is an expected failure.
