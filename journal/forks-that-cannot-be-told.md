# Forks and waits: what stays open

Where two runs are given, they look the same to one node and need different answers. Scripts are in `e2e/outside`, and each passes with `control`.

## K3: what a lost branch knew

`forks/lost-withdrawal-admits-a-machine` shows that a withdrawn token works until a machine shows the lost branch.

1. The servers lose power, and the machines are off. The token must work.
2. The servers go back to an image from before the withdrawal, and the same machines are off.

The same pair lets an address be given twice. A lost admission is not repeated, because a head has only the hash of its credential, and G5 asks for no more.

A discard is in no head. [Changes are now ended](bugs/bug-K3-lost-discard-reopens-a-change.md), but the approval of a revocation names no epoch, and its bytes must stay.
So [each signer discards those that it holds](bugs/bug-K3-lost-discard-reopens-a-revocation.md). One that was given on the lost branch survives only in a file, which is the same whether or not that branch discarded it.
`TestAnApprovalThatOnlyALostBranchKnewStaysDiscarded` is the expected failure.

## K4: forks that never heal

None of these was tried on real processes.

- **Signers restored with their memory, whose clocks do not leap.** A signer cannot tell that from not having stopped, so it draws no nonce, and both branches have one run.
  [One case is fixed, and a fix for the rest was tried and undone](bugs/bug-K4-fork-within-one-run.md). `TestAForkWithinOneRunIsTakenUp` and `TestTwoBranchesThatWereLostWithinOneRunKeepTheirRevocations` are the expected failures.
- **A branch whose roster is lost.** Its checkpoint has only a hash of the roster, which does not say who was revoked.
- **A block that restored signers seal from a lock.** It is in the old run, so a machine at that block is shown the same run, and a greater height, by a descendant and by the lost branch.
  Only the blocks between would tell, and machines do not keep them. The next live block ends the doubt.

## K5: an address that both branches gave out

[The other cases are fixed](bugs/bug-K5-newcomer-revoked-for-a-lost-branch.md). A machine's credential is lost, and the lost branch has given out its address and has nobody there.

1. The machine joined before the fork, and was revoked on the lost branch.
2. It joined after the fork. On the lost branch another machine got the address, and was revoked.

The signers revoke it, since joining again mends the second run and nothing mends the first. `TestANewcomerStaysIfTheRivalRevokedAnotherMachineAtItsAddress` is the expected failure.

## K6: a rival block at a superseded height

1. A machine that returns shows a header of the superseded branch. There must be no alarm.
2. Lying signers seal a new header at the same height, and name the same run.

No node has the hashes of the superseded blocks. The log is above that height, so such a block moves no machine that has followed the log, and a rival above it raises the alarm.
`TestLiarsRaiseTheAlarmAtAHeightThatASupersededBranchHad` is the expected failure. It was not tried on real processes.

## K7: a thief and a lagging signer end a machine's wait

The machine cannot tell two honest signers from a thief and a signer that was cut off. It [now waits in both runs](bugs/bug-K7-thief-and-lagging-signer-end-a-wait.md).

## K18: honest sources blamed for a wrong state

It did not show on real processes. Six agents were paused, or restarted without their heads, about 150 times while 4,000 blocks were sealed on a roster of 3,000 to 7,000. No agent refused anything from a source.
A second such run had no wrong state either. The first sighting is still not traced. The warning costs that source a short rest, and no head is taken unverified.

## K28: restarted signers answer no machine while no replica runs

`servers/restarted-signers-answer-no-machine` shows it. [A clean, quick restart is fixed](bugs/bug-K28-restarted-signers-answer-no-machine.md). After a reboot, every running node sees the same in these runs:

1. The signers lost power, and the machine lost nothing that matters.
2. The signers went back to images from before a revocation. Only the replicas, which are off, and the waiting machine knew of it.

Calling the roll through machines would end the wait in both runs, even if every machine had to vouch. A signer that was killed with no reboot could tell, if it wrote to `/run` before each vote and denial. That was not tried.
The machine errs by waiting, and `agent stop-waiting` ends that.

## K48: a machine must join again

`forks/machine-without-heads-stays-on-a-lost-epoch` shows the first half. The machine has only the hash that opened its epoch, and is shown a history without that epoch:

1. The servers were restored to before the epoch.
2. The epoch removed stolen signers, and they have made up the history.

Following it would undo [an earlier fix](check-branches-and-restarts.md). The second half, a disk from before a re-vouch that lost blocks held, was not tried.

## K49: `recover` refuses without the highest roster

`recovery/recover-waits-for-the-highest-roster` shows the refusal, and that the head's revocation is kept once its holder is back.
A holder that withholds its roster looks like that one, which was only switched off. Going on would lose a revocation that the servers know to be sealed, so the refusal is right. The manual has the way round a liar.

## K52 to K56: tests that were weakened

| Item | Verdict |
|---|---|
| K52, K56: restored servers stop until `recover` | Withdrawn by the design, whose note on G5 lets this need the operator's `recover`. CO16, CO17 and R4 now promise the stop. Going on unasked would end every token, though the operator may only have restored the wrong backup. |
| K53: a large depot on a thin line delays sealing by a minute | **A miss** of R4's 20 s. The next machine to be dialled may hold the only later head, so the wait stays. Its test now reports an expected failure at 20 s, and keeps its other checks. |
| K54: signers give up silent depots after 20 s | R4 promises this, and K3's two runs show that no rule keeps both R4 and the lost head. `forks/images-of-all-servers-lose-revocation` is the expected failure. The test's old form, with a silence of a minute, is back for the networks that still wait without a limit. |
| K55: no traffic after a read-only boot or a lost journal | Withdrawn by the design, whose P6 names G6 as an exception. The further exception for restarted signers is not in the design. That is K28. |
