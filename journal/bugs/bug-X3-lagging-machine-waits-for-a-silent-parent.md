# X3: a lagging machine leaves its download to a parent that has not answered (narrowed)

- **Found by:** random schedule 255427590.
- **Showed as:** a gap in the record, "the transfer of machine 2 had not carried a byte when it was revoked". No promise was broken.
  The machine booted 144 blocks behind, and reached its peer after 3.6 s, which is within P6's 5 s. But its revocation was due at 3.1 s.
- **Cause:** the parents that its old roster names do not answer, and the machine takes about 1.5 s to link to others. `feed.hasParent` counts
  a parent that has only been dialled, so every source outside the depot waits out `standbyGrace`, up to 1.85 s, even while traffic waits.
  Logs of the puller's choices in reruns show both waits. Usually a machine of the same depot then answers, and sends a checkpoint.
  In the run that failed, the machine replayed about 48 blocks at 2.05 s and again at 3.91 s. A rerun showed on another machine that the grace starts again after each batch.
- **Fix:** `feed.hasParent` counts only a parent that has answered. In three simulated runs, a depot without its roots booted 144 blocks behind.
  Its last machine had the head after 3.8, 3.6 and 2.0 s, and now has it after 2.0 s in each. Its first exchange took 2.0 s both before and after.
- **Cost:** machines that all have a link to a replica, and no answer yet from a parent, may fetch the same blocks over one uplink.
- **What remains:** the time to link to others when the parents are off. The grace that starts again after each batch was not changed, and the schedule was not timed again.
- **Test:** `TestAMachineThatBootsBehindLeavesNoDownloadToAParentThatHasNotAnswered`.
