# 8.30 Going back to 0.7.0 and upgrading again reset a sound connection (open)

**Found by** a reading of the fix of 3.20, by a model. That fix brought it.

**How it showed.** A host was upgraded, taken back and upgraded again, with no reboot. A connection made in between, to a machine admitted since the first upgrade, was reset.

**Cause.** Such a machine gets only connections that are on record, and 0.7.0 records none.

**Tried.** Each start put the host's own connections on record. One whose machine had been replaced under 0.7.0 then reached the newcomer ([3.29](bug-3.29-second-upgrade-lets-a-connection-reach-the-successor.md)), so that was undone.

**Why it is open.** New connections work. In both of these runs a segment with no record is for a machine that was admitted after the records began:

| Run | The connection began | It must |
|---|---|---|
| A | Under 0.7.0, with the address's last holder, and has been idle | Be reset (3.20, 3.29) |
| B | Under 0.7.0 in between, with this machine | Go on |

Only the peer could tell them apart, and it is the one from whom A's bytes must be kept. The agent resets it.

**Tests.** From outside, `machines/second-upgrade-resets-a-sound-connection` is an expected failure, also with `container`.
