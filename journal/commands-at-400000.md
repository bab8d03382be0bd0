# Agents, commands and signers with a roster of 400,000

All figures are from a host whose load was about 100. So processor times and memory compare well, and waits do not. Each is one run.

## An idle agent

It ran alone in a network namespace, with a TUN device. The figures are MiB, a few seconds after a first start and after a restart.

| Roster | Its own memory: before | After | With the program's file: before | After |
|---|---|---|---|---|
| 40,000 | 18, 20 | 11, 11 | 63, 65 | 56, 55 |
| 400,000 | 82, 111 | 31, 31 | 127, 155 | 75, 75 |

The live heap is 6 and 26 MB, so those are the floors. **The targets of 40 and 70 are missed by the program's file,** of which the kernel maps 44 MiB even for `meshlock status`. Unmapping it would lower the figure and free nothing.

- The collector no longer counts the roster toward the garbage that it allows. With a collection right after the start, that gave 53 and 74.
- A snapshot was copied whole for its write, and was still live at that collection. Writing it in pieces, and collecting 2 s later, gave the rest.

The agent has not been measured under a day's updates with this pace.

## Commands

Three replicas and nine signers ran, with 400,000 machines, 53,000 former ones and no agent. Times are the signer's processor time in ms.

| | Before | After |
|---|---|---|
| `status`, `show`, `log`, `token create`, `token list` | 10 at most | |
| `list --depot` | 40 | |
| `show` of a name that nobody has | 120 | 80 |
| `list --state blocked`, which the dashboard repeats while a denial is open | 360 | 20 |
| A page of 1,000 from the API | 940 | 110 and 300 |
| `list` of all | 850, and 1,900 in the command | |
| The dashboard's page | 1,000 to 2,400 | |
| `fleet`, with no answer coming | 5,100 | 4,400 |

- Each page of the API described and sorted the whole fleet.
- After a poll, the signer sorted every silent machine on its loop, where revocations wait. That was about 470 ms, and is about 90 with a running choice of the first 1,024.
- `fleet` and the dashboard judge every machine at each count, which takes about half a second. That is left.

**Revocations by the API are bound by their datagrams.** Two thirds of the signer's time goes on sending 6,000 of them, two to each depot, for each three or four denials. That is why the rate falls with the size of the fleet.
A longer pause after each round, so that more denials share the next, gave 52 and 47 a second against 18 and 54. That is noise, and it delays a burst's denials, so it is only [a patch](trials/longer-gap-after-a-round-of-depots.patch).

The first profile blamed a search of former machines. A tenth of the load's names had gone already, and each of those costs such a search.

## Signers that start together

A replica dropped a poll's answers once a signer's link held 4 MiB, and the signers then dialled machines that had answered. It now queues them, and a signer dials nobody while they pour in.
That came over from a2454cdd, which measured 53 s against 9.2 s with 400,000 machines that answer. **That was not measured again.**

Its other change counts a refused dial as cheap at once, and rests a depot whose handshakes show a queue. There it gave 38 s against 62 when a twentieth of the machines answer.
It was ported, and taken out again: with it, three simulated tests of thin lines missed their limits on seeds that had held. They are `TestABusyDepotGetsItsHeadsAfterABacklogAndABurst` (seed 1),
`TestOutcomeOfAFaultInMidDownload` (a frozen root, seed 0) and `TestOutcomeOfABurstOfRevocations` (12,500, seed 1). A later sweep showed that [the patch itself slows a thin line](start-at-400000.md#why-the-patch-failed-its-tests).
[The patch](trials/canvass-paced-by-refusals.patch) brings them back.

With no agent running, the signers still wait 20 s for the depots, and dial for up to a minute. Any one machine may hold the only later head, so that was not shortened.
