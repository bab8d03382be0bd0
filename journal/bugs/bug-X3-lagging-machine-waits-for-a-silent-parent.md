# X3: a lagging machine leaves its download to a parent that has not answered (open)

- **Found by:** random schedule 255427590.
- **Showed as:** a gap in the record, "the transfer of machine 2 had not carried a byte when it was revoked". No promise was broken.
  The machine booted 144 blocks behind, and reached its peer after 3.6 s, which is within P6's 5 s. But its revocation was due at 3.1 s.
- **Cause:** the parents that its old roster names do not answer, and the machine takes about 1.5 s to link to others. `feed.hasParent` counts
  a parent that has only been dialled, so every source outside the depot waits out `standbyGrace`, up to 1.85 s, even while traffic waits.
  Logs of the puller's choices in reruns show both waits. Usually a machine of the same depot then answers, and sends a checkpoint.
  In the run that failed, the machine replayed about 48 blocks at 2.05 s and again at 3.91 s. A rerun showed on another machine that the grace starts again after each batch.
- **Fix:** none yet. The grace should probably apply only once a parent has answered, and once for a whole download. But it also keeps a depot that boots all at once
  from fetching the same blocks many times over one uplink, so a change needs the runs with thin lines and a morning rush. The lab's check is unchanged.
- **Test:** none that is deterministic. The schedule shows the slow start in every run, and the gap only now and then.
