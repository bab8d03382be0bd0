# One owner for each depot's uplink

## The problem

Each machine of a late depot pinged, dialled and fetched for itself, by a guess at whether the line was full. The sum filled the line that the head had to cross.
In a `backlog-then-burst` of 1,000 machines, the depot's contacts took 60 kB/s of pages while the root's download had under 8. [The manual](../docs/overlay.md#thin-uplinks) describes what was built.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who may cross? | Whoever has the root's permit, asked for up the tree. | A lot alone: where one machine has the only lead, it would wait for minutes. A stagger by rank: on a full line the first dial takes so long that all the rest follow. A budget at each parent: it grows with the depot. |
| What if the root lies? | A lot, which rank *r* wins with a chance of 2/(*r* + 1). It grows with the logarithm of the depot. | A chance of 3 in the depot's size: too few win if most machines are off. |
| What if the root has no way out? | After 30 s it grants every dial. Those that fail cost little. | 15 s: a stream on a full line stalls for that long. |
| How does a contact catch up? | Its word goes up the tree, and the replica pushes at once. | A pull by the root: the replica would send again what is in flight. |

## What each step gained

Simulated, on 0.1 Mbit/s. "Half" revokes half of a running depot of 600, and times the blocks on five seeds.

| Step | Gain |
|---|---|
| Permits for pings, dials and hails | A stale depot of 1,000 sends 658 datagrams in 65 s, and not 7,680. 134 kB come in, and not 701. Half: 11, 25, 31, and twice over 40 s. |
| Revoked machines take turns | Half: 12, 14, 14, 26 and 26 s. Before, the line stayed full afterwards for good. |
| Permits for heads from outside | Half: 12, 12, 14, 22 and 23 s. The probes of the line are deleted. |
| Denied orphans wait 30 s, and relieve no download | Half: 9 to 20 s on 15 seeds. Before, one seed of three took over 60 s. |
| Permits for a contact's pages | After a flood, a busy depot's slowest call takes 1.3 to 2.2 s, and not 2.7 to 3.6. |
| No permit while the root jumps | A depot that was away makes 2 to 4 dials, where it made 6 to 23. |
| A link that has missed a denial is tested, however lately it spoke | With 70% of a fleet dead, all survivors hold the next head within 5 s on 24 seeds. It took up to 8 s on 12. |

The lab ran four scenarios side by side on 32 cores, once for each commit. Both had the new contact protocol.
**The cores of the first run waited 487 s for the hardware, and those of the second 10 s,** so the table overstates the gain by an unknown amount.

| Scenario | Late checks of P6 | Enforced, p99 and max, s | Slowest sealed revocation, s |
|---|---|---|---|
| `backlog-then-burst` | 764 → 112 of 12,740 | 1.4, 3.5 → 2.1, 2.3 | 38 → 31 |
| `full-uplink` | 2 → 12 of 7,672 | 1.7, 2.7 → 0.8, 0.9 | 18 → 10 |
| `thin-link` | no result in 225 s → 8 of 1,593 | → 6.0, 6.4 | → 20 |
| `thinner-link` | 321 → 0 of 1,048 | 30, 30 → 9.8, 10.1 | 58 → 28 |

Every run that finished kept P2. In `backlog-then-burst`, calls were late until the load ended, and now until about 44 s. The load fits from about 26 s, and 15 calls after 32 s were late, so **the aim of 5 s is missed.**
The late calls of `full-uplink` and `thin-link` were due while their bursts filled the line.

## On thin lines

In the simulation, with round trips of 60 ms:

| | Median and worst |
|---|---|
| 300 of a depot's 600 machines are revoked, on 0.1 Mbit/s. The others hold the blocks after | 13 s and 20 s, of 15 seeds |
| 1,000 machines are revoked, and a depot of 70 holds the blocks: on 1 Mbit/s, and on 0.2 | 2.9 s and 3.0 s; 17 s and 17 s, of 3 seeds |
| A depot of 70 starts 600 blocks behind, on 0.2 Mbit/s | 5.4 s and 7.5 s, with 4 dials at most, of 10 seeds |

```console
$ go test ./internal/sim/traffic -run 'Outcome|Half' -v -sweep 15
```

## What failed, and wrong guesses

- **Permits alone made Half worse.** The cause was new in this release: each revoked machine asked a replica every 1.5 s whether it was reinstated. 500 of them fill a thin line by themselves.
- **The stagger by rank seemed needless** once the root grants one fetch at a time. With a frozen root each child is its own owner, and 3 seeds of 10 missed their deadline. It is back, and a fetch also asks the parent's twin.
- Asking the twin for every permit made half as many dials again behind slow roots. The cause was not traced.
- **A contact that is behind waited for a permit before it opened a link.** The lab had 781 late checks against 718, so that was left out.
- **The shrunk `backlog-then-burst` still does not recover under load:** 1,000 machines, 80 calls a second and 1.7 Mbit/s, with the same rotations. It had 1,090 late checks before, and 718 with this and the new contacts.
  The line loses a third of its packets, so the root's one stream carries less than the log grows by. About 20 links a second keep it full: contacts that fall back, and errands to keepers.
- The tests of outcomes had waited only for the first of a burst's blocks, and so counted half a copy. They now wait for all.

## Not done

- `feed/uplink.go` has lost `BehindDownload` and `RankWait`. `Queued` and `Choked` serve contacts on links, and go when those do.
- A machine still catches up in several requests, and doors keep no more blocks than other machines.
- An order still crosses five times: in two datagrams from each of two signers, and once as a download. That is 15 kB for 1,000 machines, beside blocks of 230 kB.
- Doors cost less in three ways, none of which was timed. A root repeats no denial to a relay that has brought it, quiet links are pinged half as often, and the repair loop no longer looks up every child.

The code of the contact that waits for a permit is in [a patch](trials/contact-waits-for-a-permit.patch).
