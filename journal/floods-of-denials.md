# Floods of denials, and denials beside evidence

## Problem

In 0.6.0 a signer's earliest lone denials were in force, by its own dates. A thief dated each before the last, so every one was news to every node, without end.
Two runs on real processes in network namespaces showed it, each with the stolen key's denials offered to one replica. The host had 32 cores and a load of about 90.

- **Cycle:** a budget of 2, nine machines in a ring, 40 ms between them, and 100 denials a second going round them. Two blocked machines explain at most 4 failed pairs.
- **Thin uplink:** a budget of 16, 1,000 denials a second of a machine that does not exist, one depot behind 1 Mbit/s, and then an honest revocation.

| Program | Thief | Pairs parted, of 9 | The revoked machine's last payload | Alarm |
|---|---|---|---|---|
| 0.6.0 | old format | 9 | 11.6 s after the command | not read |
| now | old format | 0 | 0.0 s | not read |
| now | new format, backdating | 0 | 0.0 s | not read |
| now | fills every account, with twins, settled targets and the old format in three kinds of frame | 0 | 0.0 s | `stolen` |
| now | the same, but stops one short of the proof | 3 | 0.0 s | `overspent` |
| now | the same, at 2 a second | 1 in each survey, 3 at the end | not run | `overspent` |

Each row is one run. For nodes to agree whatever the order, and for the news to end, what a node holds of a signer must only grow, up to a last state that ignores the rest.
The question was what may lead to that state without an honest signer's denials doing so when they are replayed.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| A rate limit | Nodes keep different ones, so a thief blocks another budget on each. |
| Numbered denials, with reuse as the proof | A signer that loses its disk reuses the first number each time. |
| One count for each epoch that has ever been | An honest denial must outlive its epoch, so a thief gets four budgets for every past epoch, and nodes store them all. |
| Refuse epochs that the node has not reached | A denial overtakes the block that opens its epoch, and would wait for it. |
| The proof as one message | Over 100 kB at the largest budget, and a second kind of record. The denials themselves already travel, are stored and are compared. |
| Order by epoch, then by date | A signer on an old disk would displace its own newer denials. |
| Count the old format too | It has no epoch, so a replay to a node that is behind would end an honest signer's denials. It is read only from disk. |
| **Three accounts: this epoch, all earlier ones, all later ones** | Chosen. Only the first proves theft. |

A denial that comes after its block is news once, although it blocks nobody. Otherwise a proof made of settled denials could not be passed on.

## Wrong guesses

- Unsettled denials of earlier epochs first counted toward the proof. The replay test convicted an honest signer: each lost disk leaves denials that nobody seals, and those add up over epochs.
- The account of earlier epochs then had a lower limit than the proof. An ordinary change of authority pushed denials into it and ended them, which the test of D7 caught.
- A signer's budget was taken to bound what it signs. A revocation that another signer seals first costs nothing, so the signer now counts for itself.
  Stopping at two budgets left no room for a lost disk and a rollback in one epoch; a budget and a half does.
- A thief can deny, in an earlier epoch, a machine that is about to go, and so empty that account again. A count in memory of all that entered it ends that. A restart forgets this one count.

## Cost

A settled denial is kept until its epoch ends: 110 bytes encoded, and about 360 in memory. `BenchmarkOneDenial` took 40 to 81 µs with 0 to 10,000 others open,
and 34 to 75 µs on 0.6.0, in three runs each on that loaded host. The noise is larger than any difference.

## Evidence

A checkpoint without pages shows a budget as spent, or a signer as retired, before it shows the machine as gone. So the set settles only at the whole head,
and its structure changes only with that head or an epoch. Evidence is consulted when a slot is judged, so a new page costs the set nothing.

Judging each denial by its own slot's checkpoint alone is wrong in both directions. If earlier denials with missing pages count, one that was paid for takes the place of an open one.
If they do not, a denial beyond the budget comes into force. A denial now needs both to have fitted at some checkpoint for certain, and not to be proved too late at its own.

## Left as it is

- A signer that is restored often enough in one epoch cannot be told from a thief.
- The proof lasts for its epoch. After that the thief's unsettled denials are counted as earlier ones.
- A machine whose whole head is several epochs behind its evidence has an account for each of those epochs, until the fill ends.
- A pardon of 0.5.0 no longer travels. A node that missed one blocks that machine until the next authority change, and raises `lapsed`.
