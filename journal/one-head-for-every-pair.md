# One head for every pair

## The problem

A machine that is behind takes a checkpoint with a few pages, so that its first call waits for no roster. Up to 0.10.0 each slot was judged by its own newest page. So a machine could accept a newcomer from block 2,000 and a laptop that block 7 had revoked ([doubts-5](bugs/bug-doubts-5-half-caught-up.md)), or report one set of rules and apply another ([stale-3](bugs/bug-stale-3-jumped-machine-goes-by-old-rules.md)).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Judge only by whole heads | A first call would wait for the roster, and a call to a newcomer for its depot's download. |
| Judge by the newest checkpoint | Anyone who shows a true checkpoint without pages would stop all traffic. |
| Move as soon as the machine's own page and its live peers' have come | An idle machine has no live peers, so one page would stop every later call. |
| Move only when that changes what some peer gets, and only with the pages of all live peers | Chosen. |

The gate holds the head. A head above the whole roster is stored as the height that the journal owes, which was already the floor for entries after a loss. So no format changes. `PairAt`, `hasLastRulesFor` and `knowsAt`, which reasoned about mixed heads, are deleted.

## What it costs

After a move, a peer whose page is missing waits until someone brings it. A peer with a whole, current roster brings it itself, in one round trip. A peer that is further behind cannot. The machine cannot tell that peer from the revoked laptop, since the two show the same credential in runs that differ only in the missing page. Refusing is the safe answer.

A newcomer also waits for the changed pages of the machine's live peers. If its sources withhold those and the newcomer lacks them too, the live peers stay and the newcomer waits.

A machine that loses power after a move, but before the checkpoint is on its disk, passes no traffic until it has a checkpoint as high again.

`fleet` and `revoke --wait` still count only whole heads, which errs on the side of "not yet".

## What was wrong at first

- The head first refused to move unless every live peer *passed* at the checkpoint. Two peers that a removal had vouched for again then kept each other out for good, which the simulation found. It now needs only their pages.
- The script of doubts-5 often could not set its scene, on 0.10.0 too. A machine that had just started held its caller for the survey's 2 s, and meanwhile fetched the roster over the caller's link, which then broke. The roster now waits for that traffic. The scene was set in 4 of 4 runs, against 1 of 8 before.
