# K12: replayed denials filled a machine that was behind

**Found by.** The project's own record of its check of denials.

**Showed as.** A machine that was a refill behind held a budget of old denials, and refused that signer's new one.

**Cause.** Room was given back only for machines whose pages the node had.

**Fix.** A checkpoint alone now gives it back, if it shows the earlier budget spent and a new one in force.

**Wrong guesses.** Room for each epoch would let a thief multiply its budget by dating denials ahead.

**Cost.** A machine with no later checkpoint is still filled. [Runs that look alike](../signers-cannot-tell.md) says why.

**Test.** `TestReplayedDenialsTakeNoRoomOnceACheckpointShowsTheRefill`.
