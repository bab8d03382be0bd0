# review-12: a burst of forgeries ended a machine's datagrams for good

**Found by.** The report review-12, by reading.

**Showed as.** After a burst of forged datagrams, a machine's parents sent it denials only on their links, for as long as those links lasted. A stalled link then delayed a denial that a datagram would have brought.

**Cause.** `NoDatagrams` had two effects: the parent used the link at once, and it stopped sending datagrams. The machine's budget refills in a second, but no message takes the request back.

**Fix.** The request now has only the first effect.

**Wrong guesses.** The first test withheld frames with `Intercept`, which also drops a parent's datagrams, so it failed with the fix too.

**Cost.** Such a machine gets each denial both ways. No message changed.

**Left.** The report also says that a busy machine answers a stranger's Call, against a comment that promised silence. The comment was wrong, and has been corrected: the manual of 0.9.0 already said "nothing, or busy".

**Test.** `TestDatagramsServeALeafAgainOnceTheForgeriesEnd`.
