# A copy that was made in mid-join took the slot with no alarm

**Found by.** The report roaming-9.

**Showed as.** The copy rotated and was ready, and nothing said that the identity had been used elsewhere.

**Cause.** Only a change of credential was checked for a key that the disk never made. The first credential was not.

**Fix.** A join that is offered such a credential raises the alarm, as a restored disk does.

**Cost.** None.

**Test.** `TestACopyThatWasMadeInMidJoinRaisesTheAlarm`, and `machines/copy-made-in-mid-join-raises-no-alarm`.
