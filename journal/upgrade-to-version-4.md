# Upgrading to version 4

**Problem.** A network of 0.9.1 must reach version 4 under traffic, and its agents must go on working for weeks (UP1 to UP5). Support for running programs of 0.8.0 and 0.9.0 had to go first.

## What went

Answers in parts, whole announced denials, the switch that kept denials out of datagrams, and a dozen fallbacks of commands for an older signer. One message stayed: a node of 0.9.1 takes no parent that has not said that it replays version 3.

## Who decides on the switch

| Option | Verdict |
|---|---|
| Signers approve it unasked once every server is upgraded, as [for version 3](upgrade-and-switch.md) | No. Version 4 has no unasked approval, and one lost server held the switch up. |
| An approved change with no check | No. Too early a switch stops the log until more servers are upgraded. |
| An approved change, which a signer drafts and submits only while it hears a quorum of new signers and most replicas | Chosen. |

## An old leader

The first plan had a new replica take the lead in order to seal the switch. That was needless, since the switch is a plain change of version 3. The trouble comes after it:
an old leader can build no block, yet it has the longest log and a quorum of links, so it sees no reason to hand over. New replicas therefore leave it out of the group, as they do a replica on another branch.

## What works before the switch

At first every plain change worked, since that cost nothing. But this release reads no discard of version 3, so a file could complete a change with an approval that had been taken back.
Keeping the reader would have been a second implementation for one afternoon. Now only the switch, a recovery and a stolen signer's removal are approved. No discard ever held the last two back.

## The tokens of 0.8.0

The design deleted their migration. It stayed, because the stores of 0.5.0 to 0.8.0 would otherwise lose their live tokens and permits.

## Results

`e2e/upgrade` runs the real 0.9.1 beside this release on three cores, with every pair of eight machines pinging four times a second. The longest silence in a test was 0.8 to 2.8 s, against a limit of 5 s.

## What the simulation showed

Porting the simulated fleet found no fault in the rules. Two of its races had to change with the design:

- A stale removal stays in force, so the end of a race now needs a dismissal.
- Of two approved removals of one key, the one that keeps a machine may be sealed first. The machine is then back in, and the judge requires a signer's alarm about it. 4 of 150 seeds come to that.
