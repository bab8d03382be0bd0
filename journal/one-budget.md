# One budget, whether a denial waits or not

## The problem

G4 says that a node takes at most one budget of unsealed denials from one key. Nodes took two: one in force, and one of machines above their heads.
[A review](review-of-changed-tests.md) found that, and `TestG4AFloodIsBoundedNewsAndEndsForGood` kept it as an expected failure.

The second room [had a purpose](denials-never-lifted.md#what-the-model-found). The log refused a denial of a machine that had not joined. With a single room, a thief
could fill the leader with those for nothing. Its real denials then never reached the seal, and blocked their machines until a release.

The second room also had faults of its own. A waiting denial was dropped if the first room was full when its machine appeared, against G3.
And a machine that restarted while it was behind could block both budgets.

## The options

Only the last was built. The others were reasoned through.

| Option | Why not |
|---|---|
| Take no denial above the head | Routine blocks travel in waves, so a root is often behind a leaf that has pulled a newcomer's block. The newcomer's revocation would wait at that root. |
| One room, in which a real denial displaces a waiting one | A node still takes two budgets in turn. An outsider's replay of old denials could displace an honest one on a node that is behind. |
| One room, and the log charges each denial of a machine to come | No head settles such a denial, so it can be charged again in every block. One honest denial from a lost branch would drain its signer, and end that signer's other denials. |
| **One room, and the log charges them only together** | Chosen. |

A block may now hold denials of machines that have yet to join. They revoke nobody. If one block has as many different ones as their signer has budget left,
that budget is spent, and G3's third way ends all of that signer's denials. Fewer cost nothing. The leader offers them only when its room is full and they are enough.
The rule needs no state outside the block, and only allows blocks that were invalid before.

Take the full node that is nearest to the leader. Whatever it holds goes on to the leader. A real denial is sealed there, which makes room.
Waiting ones fill the leader, which spends the budget. So no thief can keep a node full while sealing is up.

## Wrong guesses

The first rule only spent the budget. That does not end denials which are dated in a later epoch, so the leader sealed those a second time, and 4 seeds of
`TestMachinesThatFallFarBehindInALargeRoster` failed. The block that charges them now ends all that signer's denials, as any postdated denial does.

Nodes also refused waiting denials after two budgets in an epoch, since a thief can name machines that each new block disproves. That limit seemed to need no change.
But a thief could use it up on the leader, and then fill another node with denials that the leader refuses.

So later ones are taken, but muted: they are not news. Only a node that is full of waiting denials offers them, when it next compares denials with a neighbour.
That is looser than the old limit. A thief can refill a node after each block and have a budget offered to its neighbours again, until one such budget reaches the leader in time.

## What it costs

- A node that has waiting denials has that much less room for real ones. An honest signer notices only on a node that is a refill behind, which was already a limit, or after a lost branch.
- A leftover that no leader can seal, such as a denial of a relay, still takes room. Beside it, a thief's waiting denials fill that node without being enough for the log. `fleet` lists the leftover, and it already needed a person. `TestG4WaitingDenialsBesideADenialOfARelayEndWithTheSeal` shows this.

## Tests

The model now counts waiting denials, and has 40 more seeds in which the thief signs mostly those. `core/denial/waiting_test.go` has one test for each claim above.
`TestG4SealingEndsADenialThatFindsEveryOtherNodeFull` runs whole nodes, with and without muting.
