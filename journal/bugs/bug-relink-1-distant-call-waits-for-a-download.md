# A call on a long path waited for a whole download

**Found by** outside testing of the fix for [a late depot's pages](bug-K34-contacts-send-a-late-depot-pages.md). No release had this bug.

**How it showed.** A machine on 1 Mbit/s, at a round trip of 0.6 s, started 6,000 admissions behind and called a peer that had rotated. That took 24 s, where it had taken 6.1 s.

**Cause.** Any round trip of 0.5 s counted as a full router, and no page was asked for until the download had ended.

**Fix.** The round trip must also be well above the machine's usual one. Even then the page is asked for, or handed over, at the first tick after the contact has waited 1 s. The call took 6.2 to 6.3 s in three runs.
The first condition alone would not do: a download fills a thin line by itself, and a well-connected peer cannot tell a long path from a queue.

**Cost.** Pages cross a full line again, 1 to 2 s later than in 0.9.0. The effect on `backlog-then-burst` was not measured.

**Tests.** `TestAMachineOnAFullLineGivesItsDepotsDownloadOnlyAHeadStart` and `TestAMachineOnAFullLineIsHandedItsPageOnlyIfNoBlocksCome` replace two that demanded the wait. Also `calls/distant-call-waits-for-a-download`.
