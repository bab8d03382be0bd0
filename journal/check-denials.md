# A second look at G3, G4 and G10

The new rules for denials were checked by someone who had not written them. The networks were real processes on loopback: one replica, four
signers and a budget of 2. A test program held one signer's key. Some networks were founded by 0.8.0 and upgraded. `e2e/denials_test.go` keeps five of the cases.
The lab was not run. A [later check](#with-a-lying-coordinator) added a lying coordinator, a recovery and wrong clocks.

## What held

| Tried | Result |
|---|---|
| The thief shows the replica and two machines three different sets of denials while each is alone, dated now or far ahead | Each node takes two. Once sealing is up, exactly the replica's two are revoked, the others talk, and `fleet` reports those that ended. |
| A release while the replica is down, after its leader has proposed the denials. Then kill -9 of every node. One machine is off throughout. | The machines talk without any server. The one that was off learns the release from a peer. The log takes the release and goes on. |
| The stolen key is removed while the replica is stopped by SIGSTOP, or with `--release` while a needed signer is | Exactly one budget is revoked, or with the release nobody. Nothing stays blocked. |
| A machine, a signer and the replica go back to disks from before a release and a refill. The denial is replayed. | The machine stays in and talks. |
| Only one machine holds a denial, and it is off during a change of policy | The denial is sealed when the machine returns. |
| A release and the retirement of one of its approvers are approved in one outage | The release is sealed first. |
| A denial is open on 0.8.0, its signer dies, and the others upgrade | It blocks throughout, and is sealed after the forced switch. |
| An agent of 0.8.0 holds a thief's denials | They end there when the budget is sealed, and when the key is removed. |

## What did not

| Fault | Cause | Cure |
|---|---|---|
| A replica that restarted sealed the thief's denial, and so ended the owner's, which had come first. | Rows were read back in the order of their IDs, which a thief chooses by its date. | A second row has the number of arrival. The first cure put it in the key, where 0.8.0 could not have deleted it after a rollback. |
| A key that had been removed blocked a machine that joined afterwards, until a release. | A waiting denial was dropped only if the head stopped between the removal and the join. A machine that catches up takes both in one step. | A waiting denial is dropped with its signer. |
| With sealing up, a thief blocked a budget for good, and `fleet` said "blocked until it is sealed". | The log took a postdated denial only if version 3 had seen the budget run out. It had run out under 0.8.0. A cut in the budget does the same. | The tally decides. |
| The log stopped. This one was shown in the signers' simulation. | A change had ended a release's approvals. Signers kept the release, could pass it to no leader, and refused each block with the released denial. | Such a release is forgotten. |
| No jump over updates was reported, although G10 asks for that. | It had not been built. | The node logs it. There is no metric. |

Dropping a waiting denial has a cost. A machine that is shown a bare checkpoint with a retirement no longer blocks a newcomer that the retired signer had denied, until it gets that page.
That is what would have happened if the denial had come a moment later. The alternative let a key that was removed years ago block servers on every machine that is joining.

## Limits that remain

- An agent of 0.8.0 ignores a release. It blocked the released machine for the 40 s that the test waited, and stopped once it was upgraded. `fleet` shows only that it is old.
- A machine whose head is below a removal still takes that key's denials of machines that it knows, and keeps them. G3 demands that. A release of the removed key ends them all.

## The tests that changed with the rules

The diffs of the simulation's judge, the lab's checker, the signers' and the agents' denial tests and four outside cases were read. The judge and the checker became stricter, and none of those tests lost a seed, a limit or load.

- `TestG3NoReplayEndsAnHonestDenial` had stopped sending the honest denial after the replays to machines that are behind. That order is back as a variant of its own, which requires the denial in force within a second of catching up.
  The manual said that this takes several refills. One is enough, since one budget of old denials fills a machine.
- The variant "signer retired first" is rightly gone, because no node takes a denial from a removed key. `core/denial` tests that.

## With a lying coordinator

The thief was joined by a test program with the replica's key and address, which chose what the real replica and its callers saw (`e2e/falsefront_test.go`).
`e2e/lies_denials_test.go` keeps every run but that with wrong clocks. Links were cut by holding their messages back or by stopping nodes, and never by dropping packets.

| Tried | Result |
|---|---|
| The coordinator seals everything but denials. The thief blocks a budget, and an honest signer one machine. | A release lets the thief's victims talk with no seal, and leaves the honest denial. |
| It then proposes the released denials, and hides the release | Signers refuse the block. Once the release is let through, only the honest signer's machine is revoked. |
| An honest denial stays unsealed through a refill and a cut in the budget. That signer's earlier denials, its earlier release and every submission are replayed. | The machine stays blocked and `fleet` lists it. The released machine still talks. |
| The clocks of the replica, a signer and a machine step a year forwards or back while denials are unsealed | None ends, and a release works. |

| Fault | Cause | Cure |
|---|---|---|
| After a recovery a thief's denial stayed in force on a machine while sealing was up, against G4. | The log refused a denial of a machine that has only a stand-in. One budget of those filled the leader, so the thief's budget was never spent. | A sealed denial revokes the stand-in that nodes block for it. |
| A machine that had been away blocked two relays, and `fleet` said nothing. | It took the denials before it learnt that the machines were relays. No server takes those, and the machine called them pending. | A waiting denial of a relay is dropped. One that was taken is a leftover, which `fleet` lists and a release ends. |
| A denial that was offered by name when there was no room was never asked for again. This was shown in the feed's simulation, by `TestG3ADenialThatFoundNoRoomIsAskedForAtTheNextOffer`. | Its name was kept with those of the settled denials. | It is struck only from that link's list. |
| `signer release` said that it released every machine, and the thief's victims stayed blocked. | The denials were dated ahead, which only a removal's release covers. The manual said so. | The plan says so too. |

The first cure has a cost in a network that still supports agents of 0.8.0, whose stand-ins have no bindings. A replayed denial of a slot's earlier machine matches its successor's stand-in
1 time in 65,536, and would revoke it. A signer ran much the same risk when it signed its own denial again for the stand-in, and it no longer has to do that.

Read, and not run: a node at an old head takes approved revocations on that head's approvals, and keeps them as leftovers. If one founder could approve alone then, its stolen key
can block more than a budget on such a node. The same key could show that node a false history, which `docs/security.md` lists as a limit.
