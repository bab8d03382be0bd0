# A late depot's contacts kept its line full with pages

**Found by** the lab's `backlog-then-burst` (K34), traced with 1,800 machines and the full load.

**How it showed.** After its line had once been full, the largest depot took no head for 36 s, until the load had stopped. Its router lost up to 70% of the datagrams, and four in five of its calls were late.

**Causes.** Each of these grew with the depot's lateness or with the loss, and so fed itself.

- Contacts sent pages of 10 to 16 kB, at about 200 kB/s on a line of 500. A machine that had missed its own rotation was handed its page by every contact, and again at each new dial.
  A stream gets about 3 kB/s through a full router, so most pages came after their contact had given up.
- A Call that had no answer for 1.5 s became a link. TCP sends its losses again, so links pushed out more datagrams.
- Every contact, and every replica that a waiting machine had dialled, told it of each new block.

**Fix.** At a round trip of 0.5 s or more, and within 256 blocks, no page is handed over, and none is asked for beside the depot's download. A passing peer there is told of a newer head once.
A caller waits twelve round trips before it dials, from 1.5 s up to 3.5 s, and repeats its Call meanwhile. Without an Answer it measures the path with a knock.

**Most of this was undone.** [The knock and the longer wait](bug-relink-2-knock-holds-back-a-link.md) are gone, and [pages wait only 1 to 2 s](bug-relink-1-distant-call-waits-for-a-download.md). The figures and costs below are of the first version.

**Wrong guesses.**

- That the links were the root. Holding them all back for 4 s changed nothing while the pages went on: 2,306 checks of P6 broken, against 2,323 and 2,446. Without the pages it was 2,017, and with all of the fix 1,166 and 1,252.
- That lost pings to the replicas caused the hails. Asking twice more showed no clear gain, and was undone.

**Cost.** On such a path a contact that needs a newer head waits for blocks, even if the path is slow by nature. A machine that had missed its own rotation and 20 blocks was reached in 3.8 s, at a round trip of 0.6 s.
A callee that takes TCP but no datagram is dialled later than before if the round trip is over 125 ms, and after 3.5 s from 290 ms on. So is one that answers no knock.

**Tests.** `TestAMachineOnAFullLineGivesItsDepotsDownloadOnlyAHeadStart`, `TestAMachineOnAFullLineIsHandedItsPageOnlyIfNoBlocksCome`, `TestALateContactOnAFullLineIsNotToldOfEveryBlock`.
The scenario still breaks P6: see [the trace](../overload.md).
