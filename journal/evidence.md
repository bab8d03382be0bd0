# A head without its pages is evidence

## The problem

In 0.6.0 a *front*, a sealed head whose pages had not come, took force and refused every peer whose page was missing. Anyone could show a machine such a head.
A reading of the code found it, and a test of six cut-off machines showed it: after an outsider's visit none of the 15 pairs talked, also after restarts.
`cut-in-mid-fill.json` did the same by accident. It broke P6 119 times, of which all but 3 came from a lab that gave lagging machines credentials without a head for them.

The mistake was to let one thing both be the reported head and decide about every slot.

## Options

| Option | Result |
|---|---|
| Fall back on the older roster for a missing page, and keep the front as the head | Restored the 15 pairs until a restart, since the stored front then outranked the stored roster. |
| Take a front only from a node that claims the whole roster | What 0.6.0 did. A claim is free. |
| One map from page to its newest bytes | Not built. It loses the hash path, and a machine must be able to hand a page on. |
| A short chain of checkpoints above the whole head, each with its pages | Kept. It is the existing `Sight` with one pointer, so the gate, the guard and the denials follow without knowing. |

A checkpoint leaves the chain once no slot is judged by it. No new frame was needed: `AskFront` now answers from the newest checkpoint at which the source has a wanted page,
also if that is below the asker's newest, and an unasked `Front` on a contact hands a proof over. Agents of 0.6.0 skip the latter.

The first idea for the journal was to keep only whom a page shuts out. That locks out a machine that has missed its own rotation: after a restart its peer refuses the old key, and has no
proof to show why. So the pages themselves are stored.

## What the rules missed

The design's rules were read for holes before they were built, and then run as properties in the simulation. These came out.

| Hole | Found by | Fix |
|---|---|---|
| A page shows a re-vouched machine only a fingerprint. It cannot work out its new vouch, so knowing that page parted it from everyone. | Reading | Where the old vouch is cut off and the occupant is the same, the entry before decides. |
| That rule fell through to the whole head once the checkpoint between had left the chain, and a refused key passed again. | A random seed | While any signer is removed, superseded pages stay, up to 64 checkpoints. |
| The same rule kept a machine on its old key after its own rotation. | 1 seed in 4,500 | It takes up any credential that the gate would pass. |
| Two machines that had both rotated above each other's heads each waited to prove the other. | Reading | One whose credential is newer than its whole head shows its page to a validly signed asker. |
| Showing that page to every validly signed asker let a former member collect the roster. | An existing test | Only in that state, which passes. |
| A source that had missed once was not asked for a newly needed page within the contact's second. | A directed test | A new page starts a new round. |
| A cut-off machine that had rotated brought its own page, and the re-vouch rule then lifted a removal that was still a denial. | A second reader | The removal stays in force against it. |
| The re-vouch rule took an entry from below the floor, and an old page made a former machine a reader. | The same | The floor holds for both: no page from below it is taken. |

The re-vouch rule is a real trade. It lets a cut-off machine that also rotated in the gap pass on its earlier key, at a machine that is behind. Withholding the page gives an attacker the same, and the other choice locks members out.

## What failed

- **Asking every link for every needed page.** In `revocations-in-outage.json` each late machine fetched five pages from each contact: 233 kB/s into one depot, whose whole backlog of blocks was about 100 kB.
  Contacts are now asked for others' pages only across a gap that replay would not close, and denied slots are not asked for at all. Together that left 121 to 158 kB/s at the peak.
- **Asking the peer itself during the 1 s wait.** A revoked peer would not answer, so it buys nothing but bytes.

## What it cost

`store/fill.go` and the wait for pages went. Layering added more than they saved, so the review's estimate of 359 lines fewer was wrong.
A restart repeats a fill. In a depot that has been shown a checkpoint without pages, each first contact takes 1 s longer until a source returns.
