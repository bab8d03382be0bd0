# Trouble must not make more work

## The problem

`revocations-in-outage.json` revokes 12 machines a second while the replicas are dead. On 0.6.0, 335 of its 940 exchanges failed. Each denial made both parted machines redial and visit three others, and each such link
then carried every open denial. We counted the bytes on the largest depot's uplink by the cause of each dial and the type of each frame, and took the largest item each time.

## Each change

One run each, on 8-core hosts that were short of processor time, or on a shared 32-core host at a load of 20 to 70. So the counts show only the direction, and the bytes say more.

| Added | Late exchanges | What was largest afterwards, in kB/s of 625 |
|---|---|---|
| Evidence alone | 328 | |
| One budget for dials; no redial; doubt from 2 s, doubling | 126, 175 | All open denials, sent on each new link: up to 225 for one cause alone |
| No such list on a passing link while marks differ anyway | 61 to 156 | New denials, flooded on links that live 3 s: 90 to 160 |
| Four new denials at most on a passing link; one visit a step, not three | 13 to 37 | Pages fetched from contacts: 233 |
| No others' pages from a contact; a signer passes others' denials on one link | 6 to 95 | Copies of the outage's blocks |
| A run of small blocks waits for the tree; contacts leave blocks to it | 2 to 12 | The largest depot had no head for 15 s |
| A machine that is out hangs up on followers | 3, 8 | It had none for 6 s |
| Denied machines are passed over as parents | 0, 0, 8 | |

The last two were no part of the design. Both roots of that depot had been revoked during the outage. The replicas rightly told them nothing, and they went on sending their children signs of life.
We first blamed the waits between sources, and found it only by listing each machine's height by the second.

## The budget

One token bucket serves every prompt, and each prompt must leave a floor for the more trustworthy ones. Separate buckets for each prompt were the first thought. They bound each cause and not the sum.

A machine's own budget does not protect a line: 640 machines at one dial a second are four times 3 Mbit/s. So the common causes had to stop being dials. Asking a peer's keepers was six handshakes for each slow dial, and is now six datagrams.
Backing off an empty machine's dials to dead replicas made it slower than its neighbours when they returned. It now knocks, which costs no handshake, and dials only one that listens.

## Not built

Set reconciliation for open denials, by short names or a sketch. It would make a new link's cost independent of how many are open. Agents of 0.6.0 would still need the full list, so it would be a second path beside the first.
