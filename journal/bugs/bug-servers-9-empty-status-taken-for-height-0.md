# Commands took a role that was down for one at height 0

**Found by:** servers-9, suspects-1 to suspects-4, and leads 1 and 5 of suspects.

**Showed as:** After one failed sync on a signer, `token withdraw` and `depot close` ended no token, `revoke --wait` and `fleet` confirmed machines that were behind, `export` wrote an empty log, `log --follow` replayed the log, and `list` lost a warning. All exited with 0.

**Cause:** The status route answers while the role is down, with zeros for all that it does not know. Commands read their height from it. `backup`, `why`, `join` and `leave` did the same. A role that came back without its last blocks could also answer below the head that had just been confirmed.

**Fix:** `Client.RunningStatus` fails while the role is down, and every caller that decides by a status uses it. A confirmation returns its height, which a closure uses. The client then requires that height in each later call, and the daemon refuses a call below it.

**Wrong guesses:** None.

**Cost:** Such a command exits with 5, and must be repeated. The control socket gains a field and a header, which earlier releases ignore.

**Test:** `TestNoCommandGoesByTheStatusOfARoleThatIsDown`, `TestAClosureReachesTheHeightThatTheQuorumConfirmed`, `TestARoleThatHasGoneBackAnswersNoCallerThatConfirmedALaterHead`.
