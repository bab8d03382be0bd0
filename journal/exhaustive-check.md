# Checking the production sealing code exhaustively

The aim was to search the real voter and driver, not a model of them, and to do it inside `go test`. A vote costs about
0.1 ms of signatures, and there are 527 kinds of request for each of three signers in each state. By that arithmetic, running the
voter at every edge of 348,815 states would take over half a day.

| Option | Why not, or why |
|---|---|
| A model in TLA+ or Go | Checks a copy. |
| Fake signatures behind an interface | Puts a seam for forgery into shipped code, and skips the real quorum check. |
| Run the voter once for each record and request, and search over the table (chosen) | Only 41 records are reachable, so 21,607 real calls cover every edge. |

Each call makes a new voter from the saved bytes, so the table also covers a crash between any two messages. A state is
each honest signer's record and the set of statements that it has signed, sorted because signers are interchangeable.
The adversary always takes a status, since that costs it nothing.

For dead ends the production driver runs with real signatures from each distinct set of records: three honest signers,
the same with a liar that gives statuses and never votes, and two honest signers with the fourth. Proposing each of the
two blocks took 11,886 runs, and the whole test 27 s. The states are symmetric in the blocks, so it now proposes only one.

## Showing that it can fail

The rules are taken out with `go test -overlay`, so the product has no switch for them. Tampering from the harness was the
first idea, but it cannot lower the quorum of four signers: tolerances 0 and 1 both give 3.

| Taken out | Result |
|---|---|
| the lock | fork |
| one vote of the quorum | fork |
| "unlocking prepares must be above the lock" | fork |
| saving the lock | fork |
| unlocking | dead end |
| the leader's use of reported locks | dead end |
| saving the prepare | dead end, after 102 s |

The last was a wrong guess: a fork was expected. Signers that forget their prepares do produce two quorums of prepares in one
round, but each still commits only once in it. They end up locked on different blocks in the same round, which nothing
unlocks. The search grows so much that this mutant is not in the suite.

The leader that ignores locks hung the test at first. It opened rounds for ever without waiting for a tick, and the harness
bounded only ticks. It now bounds rounds too.
