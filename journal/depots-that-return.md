# Depots that return make calls late, and permits turn some into refusals

`depots-reconnect` had 3,879 late calls of 109,591 on d4a072a6, and 29,278 machine-seconds locked out. 0.9.1 had 2,643 late calls.
**That is traced here on a smaller fleet, and [the refusals are mended](#the-refusals-are-gone).** The full scenario was not run again.

## Method

`depots-reconnect` with 1,000 machines running, a history of 42,000, 125 calls and 8 rotations a second, and 58 s of load.
Three depots, with 358 machines, are cut from 1 s to 41 s. The signers' removals stay. The lies and the concurrent signers go, since the fault shows without them.

Each run had four cores of a busy host, and got 2 to 3 of them. So it was shorter of processor time than the full scenario, and its workers were often starved even with no cut.
**The same code gave from 34 to 316 late calls as the host's load changed.** Only runs that were side by side can be compared, and each was made once.

## What happens

1. **Most of the locked-out time is waiting.** `lockout_machine_s` adds up refused exchanges and late ones alike. On 70e51624, 88 exchanges were refused, and 340 broke P6.
2. **The processors run out.** At the return each cut machine jumps, the rotations that it had held back are sealed, and the whole fleet replays them. Calls between depots that were never cut take 1 to 2 s too.
   The median returning machine had its first evidence after 2 to 4 s, and its whole roster after 23 s. With no cut, no call was late. Nor was one after a cut with a roster of 10,000, and 800 machines on eight cores.
3. **The refusals are real, and nearly all come from the end that is behind.** That is mostly a machine that was never cut, whose heads now come 8 to 20 s late. Its peer has just rotated.
   The call falls back on a link, where one page would settle it. But that page takes a permit, of which a depot gets one a second, and none while its owner has blocks to verify.
   In one run 652 requests of 930 were turned down, 603 of them with no download in sight. After 4 s the contact refuses: "the credential is not the current one for its slot".
   0.9.1 asked for the page at once. A machine that is over 256 blocks behind still does, so the jump matters only for what it costs.

`TestADepotWhoseTreeIsLateRefusesNoPeerThatHasRotated` shows the third with a free line and no lack of processor time.

## What was changed

`supersede.Revives` decoded every entry of both rosters after each jump. That took 5.0 s for 439 jumps, of 6.7 s for taking their rosters.
It now reads only the entries that differ, and took 0.3 s in all. Its answer is the same. Its effect on late calls is lost in the noise.

A page now takes a permit only while the depot shows a download. That is close to "none" in the first row below, and `TestADepotWhoseTreeIsLateRefusesNoPeerThatHasRotated` must now pass.
It may give back some of the gain on thin lines. Refusing a legitimate peer, which 0.9.1 did not do there, is worse than a late call. The simulated tests of thin lines pass unchanged.

## What was tried, and left out

| Side by side | Broke P6 | Refused |
|---|---|---|
| Permits, against none for a page | 190, 68 | 25, 6 |
| Permits, against a *head start*: none once the link is 1 s old, unless the depot shows a download | 76, 99 | 16, 23 |
| The head start, against that and none on a link whose handshake met no queue | 34, 24 | 6, 2 |
| Permits, against the head start, in a `backlog-then-burst` of 1,000 machines on 2 Mbit/s | 161, 153 | 17, 10 |

The head start passes the simulated test, with the last call at 3.6 s, and breaks no other. **It gained nothing in the lab.** It needs a timer, and a starved machine's timers are late:
39 of its 40 refusals from behind were made with the page asked for and not yet come. On the thin line the slowest sealed revocation took 39 s, against 25 s.

No permit at all is what filled thin lines [before](uplink-owner.md).

The code of the head start is in [a patch](trials/head-start-for-a-page.patch).

## The refusals are gone

- A machine whose head may only lack the peer's rotation, admission or resumption says that it is not ready. Neither end then ends the call, and the link stays while a page is on its way.
- The peer that is ahead sends its page unasked, unless the line is full. A callee sees the need in the caller's height, and a caller in the callee's answer to its datagram. That saves a round trip, and the second that blocks get as a head start.
- A page takes no permit. Its permit was granted only while the depot had no download, and asked for only while it had one. A contact now does without the page only if its link has stood in a queue behind a download.

A page that comes unasked leaves out its bindings, and so proved nothing to a machine that had missed admissions too. That machine then waited for its depot's download.
A caller now sends the whole page, and a machine that has been handed one always asks for what it lacks. With `far-caller-waits-for-a-download` on 64 kbit/s, the call took 6.8 and 11.5 s, and now 4.2 s.
The other way round it took 10 to 16 s, and now 4.3 s. That is the call's deadline of 1.5 s and six round trips. Over a path of 0.5 s or more the call still waits for the depot.

The first version said nothing while a page was due. A caller that never answers then held the contact for 20 s, and two tests of the gate failed.

The same host ran 0.9.1 and this code in turn, on eight quiet EPYC cores, with catching up in [one request](one-request.md) too. There were 2,000 machines running of 40,000, and 250 calls and 12 rotations a second.
Four depots were cut for 25 s, and nobody lied. One run of 0.9.1 passed the time limit of 100 s, which also had to cover making its history.

| | 0.9.1 | This code |
|---|---|---|
| Late calls, of about 11,500 | 0, 0 | 0, 0, 0 |
| Slowest exchange, ms | 2,120; 1,955 | 1,555; 1,547; 1,828 |
| Exchanges at p99, ms | 723; 711 | 595; 716; 594 |
| A returning machine's whole roster, at the median, ms | 3,619; 4,219 | 2,763; 3,195; 3,355 |
| The last machine's recovery, ms | 4,514; 4,903 | 3,729; 4,596; 4,538 |
| `enforced_ms` at p99 | 241; 227 | 266; 285; 223 |
| Processor time of a machine, ms | 77; 84 | 84; 88; 85 |
| Dials of a machine | 2.1; 2.2 | 1.1; 1.2; 1.2 |

**That load made no call late on either, so it does not show that the full scenario is now below 0.9.1.** The full one was not run again. Two runs side by side on three cores of a crowded host both collapsed.
[`depots-reconnect-small`](../scenarios/depots-reconnect-small.json) has since gained the lies, is meant for four cores, and has not been run in that form.

The rotations that a depot held back are not spread. The full scenario has about 90, which cost each machine some 3 ms together, by arithmetic.
