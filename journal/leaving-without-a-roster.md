# Leaving without a roster, and commands that check first

**Problem.** `leave` soon after `join` exited with 5 for ever, and about one such machine in twenty never learnt that it had left (2 of 40 in a roster of 10,000).

| Cause | Fix |
|---|---|
| The receipt was verified against the whole head, which was still the genesis and lacked the receipt's epoch. Nobody serves a roster to a machine that has left. | Receipts are verified against the newest checkpoint. A machine that has proved its own end takes the receipt unverified, since a block never showed that a majority had stored it. |
| A server tells a former member of its end with a checkpoint and one page. The machine dropped that message if it knew the checkpoint already, as it does after a neighbour has shown it one without pages. On a quiet log no newer checkpoint came. | The page is taken at a known checkpoint too. |

The first fix alone left 2 of 40 stuck; with both, none was. `TestANewcomerWithoutARosterCanLeave` fails without either.

**`join` and `prepare-image`** acted before they had checked. Both now run one check of the enrolment before anything is erased, and `join` compares the outcome with the depot that the flags or the token name.
`prepare-image` replaces the keys in one step and then removes the other files, and leaves the folder itself, which may be a link or a mount point. It follows such a link only with the owner's rights.
It refuses an expired token by the host's clock. `join` does not, because a machine with a wrong clock must still be able to join.

**Clones.** A count of three lost keys in 30 days both missed copies and accused restores. The two have the same history, so every displacement is now reported as "restored or copied", until `rotate` acknowledges it.
