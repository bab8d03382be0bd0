# resign-4: a stored withdrawal ended a later token

**Found by.** The report resign-4.

**Showed as.** A signer with a fast clock stored a withdrawal, and restarted with a right one. It then ended a token that was issued after the command.

**Cause.** Only the host's clock was stored, and a reading in the future was taken for the present. Approvals on an old disk were dated in the same way.

**Fix.** The network's time is stored too, and dates the command after a restart. Without it, a reading in the future covers only the blocks that the signer had at the command.

**Wrong guesses.** None.

**Cost.** The two kinds of row gain a field. No release has stored either.

**Left.** A signer that has heard no quorum since its start has only its own clock. If it restarts again with that set back, by less than the time since the command, it can end tokens from that much later.

**Test.** `TestAClockThatIsSetBackOverARestartEndsNoLaterToken`, `tokens/late-withdrawal-ends-a-later-token`.
