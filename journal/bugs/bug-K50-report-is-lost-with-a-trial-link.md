# A report was dropped with its link, although another link had brought the same poll

**Found by.** K50, and `TestAHungSyncHoldsUpOnlyWhatIsSaidToBeHeldAndRaisesTheAlarm` once stale roots of small depots tried replicas.

**Showed as.** A running machine gave no answer to a poll.

**Cause.** A machine answers on the link that brought the poll first. That may be a short trial, which ends while reports are gathered. The copy on the standing link had come earlier than that, and been ignored.

**Fix.** The machine remembers one other link that brought the poll, and answers there if the first has ended.

**Cost.** None. An answer that is sent into a link which has died unnoticed is still repeated only when the poll is.

**Test.** `TestAReportWhoseLinkHasClosedGoesUpAnotherThatBroughtThePoll`.
