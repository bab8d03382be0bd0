# What the roster binds, and fresh mesh addresses

## The problem

In 0.8.0 an entry held a credential's fingerprint and two bytes that stayed the same through rotations. A machine's address was its slot.
Six open cases came from that:

| Case | What went wrong |
|---|---|
| `container-udp-reaches-successor`, `connected-udp-slips-through` | An address had a second owner after 2,000 admissions, and a container's UDP socket cannot be found or closed. |
| `nameless-machines-name-is-given-again` | After a recovery, nothing said which names the lost machines had. |
| `audit-denies-an-identity-after-two-recoveries` | A stand-in's identity was its fingerprint and a height, so each recovery changed it. |
| `restored-machine-is-lost-in-a-recovery` | Only the current credential could be proved against an entry. |
| `full-run-resets-connections` | To protect an address's next owner, the agent reset every connection that it had no record of. |

The property is `TestG7NoAddressOrNameHasASecondOwnerThroughAnyRecovery`. With the old rules, and only its checks of names and addresses,
all 8 seeds give a name to a second machine, between steps 5 and 61. `TestAFreedSlotRestsAndIsReused` shows the old rules reusing an address.

## The binding

Each entry gains 29 bytes, which makes 56: the address (3), the start of the identity (8), a hash of the credential without its claim (10), and a hash of the name (8).

The design asked for 16 bytes of one hash. That proves an old credential, but cannot answer "which slot has this identity?" for a machine whose
credential is lost, because the hash also covers fields that the asker does not know. Eight raw bytes of the identity answer that, and they are the 16 digits
that commands print. Forging a match takes a key with the same 64 bits, then 80 bits of hash, and a signer's vouch for that key.

Tags take 2 bytes each, in cells with room for 0, 1, 2, 4 or 16. Those sizes make a page's length tell its shape, so no stored row, snapshot or frame needed a new format.
A page's binding cells are always the smallest that fit. Otherwise its bytes would depend on its history, and a list of changed entries could not rebuild it.

## The address is in the credential too

About 40 places turned a slot into an address: the tunnel's own address at start, former machines' rows, proposals, audits, peers that are let in while the lock is off.
Most of them have a credential and no page. Fresh addresses exist only once agents of 0.8.0 are unsupported, so the credential's format is free by then.
The address rides in the high bits of the slot's integer, and only if it differs from the slot's. The fingerprint covers it, so the gate verifies it, and old credentials keep their bytes.

The other direction has no index. A machine tries the slot of the same number, and then reads the pages: 57 µs for a miss at 40,000 machines (`BenchmarkFind`).
A map would have cost each machine several hundred kilobytes. A machine with only some pages asks its source for the page of an address.

That an address is the first free one is checked by voters, from their directory. Machines check only that it is not reserved. Checking it in replay would have
needed a pass over the roster for each admission after a wrap.

## A wrong turn: two roots

The first version began bindings at the switch to version 3. The summary had the root of the pages without bindings, for agents of 0.8.0, and the extension had the whole root.
It was built and landed: a projection that shared its pages with the table, a head that lacked bindings because an old agent had stored it, and a way to ask for either form.

Two things undid it.

- Evidence had to stay in the old form anyway, or an upgraded machine could not learn an old peer's rotation from that peer (P6).
- If every server is restored while every machine still runs 0.8.0, only the projection survives. A recovery could then never match the sealed table.
  The cure would be for a recovery to drop the bindings, and recoveries are what they are for.

So bindings begin when support for old agents ends, and there is one root. The price is that G7 holds only from that setting on.
Until then a freed slot rests for 60,000 more admissions, and sealed removals are still forwarded to machines that are behind.

## Pages doubled, and thin lines noticed

`TestABusyDepotGetsItsHeadsAfterABacklogAndABurst` has a late depot prove a page in each contact. Its limit is 15 s. Seconds until the depot had its heads, on four seeds:

| | Seconds | Bytes of proofs |
|---|---|---|
| Before bindings | 8.4 to 11.5 | 0.9 to 1.0 MB |
| With whole pages | 13.6 to 17.9 | 2.0 to 2.2 MB |
| A proof leaves out bindings that the asker has | 16.4 and 20.6 on the test's two seeds: no gain | |
| A vacant slot also keeps its last binding | 10.6 to 12.8 | 1.3 to 1.5 MB |
| An unasked hand-over also leaves them out for a machine that is near, by its last mark | 9.1 to 10.2 | 1.0 to 1.2 MB |
| The same, by the height in its greeting (six seeds, on a later main) | 8.1 to 11.7 | 0.9 to 1.1 MB |

The third row gained nothing by itself because each revocation cleared a binding, so the asker's were always out of date.
The fifth row was not enough, and the test failed again after other changes: four hand-overs in five came before the machine's first mark.
Passing on the asker's hash in answers to non-members changed no figure, and was dropped.

`TestFalseWordKeepsNoDepotFromItsHeads` failed on one seed. A relief that jumps over a large block was given up as futile when it would take over 40 s, and the jump had doubled.
Letting such a relief run on took the rounds over 60 s from 9 to 4 of 48, on 24 seeds. Before bindings it was 3 of 24, on 12 seeds. So that scenario was at its limit before, and still is: five machines fetch the same block over 15 kB/s.

## Slots are reused at once

With fresh addresses a slot needs no rest. Keeping the rest of 2,000 would have broken fewer tests, because a slot and its address would then differ only in large fleets.
That was the reason against it. Now every test that revokes and admits has them differ.

## Connections

The agent used to refuse every TCP connection to a cut address unless it had seen the connection begin, and kept a file of the height at which its record began.
Now a cut marks the connections that are on record, and the rest pass. So a lost record costs a stall in place of a reset, and never a sound connection.
The record itself stays, since keep-alives and the repair of masquerading need it.

The cases about an address's next owner still run. They reserve all but a few addresses, so that the range wraps at once. One of them found that
an unanswered attempt on the same ports erased the mark of an ended connection.

## What could not be deleted

- The directory's twins. Stores of 0.8.0 may hold two machines with one name, and a node key is in no binding.
- Most of `query/lost.go`. A machine that joined and went within lost blocks leaves no entry, and unbound machines are still nameless.
- The forwarding of sealed removals, for networks that still support agents of 0.8.0.
