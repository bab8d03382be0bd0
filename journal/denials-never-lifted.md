# A denial is never lifted

## The problem

Up to 0.8.0 every node computed the same set of blocked machines from the same denials. To get that, a node ranked a
signer's denials by the signer's own dates, kept the earliest that fit the budget, and dropped them all when the signer
was removed or had signed four budgets. Each of those rules let a revoked machine back in.

Five outside cases showed it on 0.8.0: `stolen-signers-revocation-ends`, `denial-made-during-retirement-lapses`,
`others-end-a-notice-that-they-lack`, `restored-signer-looks-stolen` and `overtaken-denial-accuses-honest-signer`.
The simulation could not, because its judge excused a denial whose signer had gone, and
`TestV6ADenialThatWasNeverSealedEndsWithItsSigner` required the machine to talk again. That test now requires the opposite.
The mutant "a removal lifts its signer's denials" puts the old rule back, and the judge reports it as G3.

## The options

Without a seal, a denial cannot be permanent, the same on every node, and limited to one budget in the fleet.

| Option | Gives up | Verdict |
|---|---|---|
| 0.8.0 | permanence | The wrong one to give up. About 950 lines patched around it. |
| Never lift, one budget on each node | sameness | A thief gives each depot denials of that depot's roots, and people must act. |
| The same, and a sealed head that shows the budget spent ends the rest | sameness, for seconds | Chosen. The leader seals whatever the thief signs, so the thief ends its own denials. |

What remains is that a thief can crowd out the stolen key's own unsealed revocation. `docs/security.md` says so.

## What the model found

`internal/core/denial/model_test.go` runs five nodes, an honest signer, a restored one and a thief against a plain list, for
120 seeds of 120 steps in about 3 s. At the end it links the nodes in a line, so that a full node stands between the leader
and the others, and requires sealing alone to empty them.

That needs one invariant: **whatever takes a node's room must cost budget once it reaches the leader.** Otherwise a thief fills the
nodes near the leader with junk, and its real denials further down never get there. Four kinds of junk break it.

| Junk | Cure | Found by |
|---|---|---|
| A machine above every head | It waits apart, blocks nobody, and takes no room. Two budgets may begin to wait in an epoch. | reasoning |
| A target that the roster seems to hold and that names nobody. It takes some 65,000 hashes. | The log charges a sealed denial whenever the roster seems to hold its target. | reasoning |
| A target by roster entry, which the log took only after a recovery | A sealed denial may always name its machine so. | reasoning |
| A denial dated in an epoch that began with the budget spent, given to a node that was behind | It ends when the node sees that epoch's checkpoint. | the model, in 3 of 120 seeds |

Charging for a target that names nobody has a cost. A lying coordinator could replay an honest denial against a later occupant of the
slot that looks the same. Bound entries make that 1 in 2^80. A network that still supports agents of 0.8.0 has none, so there it is
1 in 65,536 for each reused slot, and it would spend that signer's budget.

## Wrong guesses

- **A node's room is what the signer has left.** A machine that hears denials and no heads then refuses an honest signer's newest
  denial, since an earlier one cost that signer nothing. The room is one whole budget.
- **Denials of a later epoch should wait.** Then a node that has missed a refill enforces nothing until the head comes. They are in
  force at once, and the log ends all of a signer's denials when it finds one dated after a refill that never came.
- **Whatever comes from the disk is in force.** A waiting denial then held its room for good after a restart, which 7 of 60 seeds of
  `TestDenialsWithAStolenSignerAndALyingCoordinator` showed. Not storing those lost a denial that came while a machine fetched its heads.
  They are stored, and wait again. They need no room afterwards, since the disk's head may be older than the one that enforced them. So a
  node that restarts while it is behind can hold two budgets of a thief's denials until those are sealed.
- **The leader sets a disputed change aside when its pool has other updates.** Denials are not in the pool, so a revocation waited
  behind the change. `TestL2OneSignerThatRefusesAChangeHoldsUpNothingElse` showed it.

## Who seals

The issuer could have gone on numbering its own revocations, with the leader stepping in after a grace period. That adds a timer,
and lets a thief's numbered revocation overtake a denial that the leader already holds. So on version 3 the issuer submits
nothing, and the leader packs its denials first. The issuer still numbers one before the switch, and after a recovery for a machine
that the log knows only by a stand-in.

## A limit that the old set did not have

A machine that is kept several refills behind cannot tell a signer's old, sealed denials from new ones. An outsider who replays
them fills its room, and it takes that signer's next denial only after it has caught up. `TestG3NoReplayEndsAnHonestDenial` now gives
such machines the honest denial first. A larger room would let a thief block more than one budget.

## Verifying every update

`Skim` and `replayOrStep` let processor load decide whether a machine checked updates' signatures. They went together with three
smaller measures for a crowded lab host: the pacing of marks to twins, the late-timer test of broadcasts, and `stir`. One test failed
without them, which was stepping's own. No lab run was made, so the effect on 40,000 machines on one host is not measured.

`TestABusyDepotGetsItsHeadsAfterABacklogAndABurst` passed at that commit and failed later the same day, so the pacing of marks was tried again, on 14 seeds.
The slowest call had a median of 4.05 s with it and 3.65 s without, and the worst were 5.65 s and 7.05 s. Three seeds missed the test's limit of 5 s either way.
So the pacing is no cure, and any change of timing can move the test's two seeds across the limit.
