# A burst of joins filled the uplink with rosters

`bad-day.json` broke P6 now and then on 0.6.0. All runs here shared a host of 32 cores with other work, and the load is that at each run's end.

## What the records showed

Runs at a load of 60 or more had hundreds or thousands of late exchanges, in every depot and with the uplinks half empty. They say nothing of the product.
The calmest run of 0.6.0 (seed 1) had 8, and every one was begun by a newcomer of the burst of 400 joins. Six of those newcomers were in the largest depot.
The traced ones had a head within 3 s of starting, and then waited 2 to 4 s for a newer one or for their roster.

Bytes were then counted by the reason for which each link was dialled. In the burst, that depot's 10 Mbit/s were full for 16 s. Half or more of that was on
newcomers' trials of a replica, mostly whole rosters of 165 kB. Even a lone newcomer fetched its roster that way, with a parent next to it.

A log of one newcomer's frames gave the cause. In a fleet of over 2,048 slots one page admits it, before it has the roster. Admission started its relay afresh.
That hung up on the parent and asked the replicas for a place again, by datagram. The lab's replicas take no datagrams, as some real ones will not.
The first exchange meanwhile made it try a replica, which sent the roster. That trial then never ended, because a replica is first with most heads.

## Changes

| | Rosters from the parent, lone joins | Into the depot on trials, over 32 s from the burst | Late, of 16,112 |
|---|---|---|---|
| Before | 0 of 12 | 10.7 MB, and the line full for 16 s | 1,528 (seed 1, load 64) |
| Admission keeps the relay that has the right place | 12 of 12 | 4.3 MB, and the line never full | 0 (seed 1, load 36) |
| And the trial ends once there are a roster and a parent | | no longer among the five largest causes | 0 (seed 22, load 25) |

The loads differ, so the bytes are the evidence and the last column is not. Seeds 2 and 3 had 272 and 4,943 late at loads of 56 and 70, and were not repeated on a quiet host.
`TestNewcomersKeepTheirPlacesAndTakeTheRosterFromTheDepot` holds the first change. No test holds the second.

Holding every newcomer back from the replicas for 2 s was the other way. It adds a timer, and would have hidden the cause.

## Wrong guesses, and what is left

- The simulation did not show it, because its replicas answer datagrams at once. The test therefore counts the asking.
- One of the 8 was a refusal. Its peer was behind the newcomer's admission, and the newcomer had no blocks to give. A credential now travels with its proof.
- That peer was one of about 80 below a frozen relay that got no head for 5.7 s, from the moment at which the relay counted as dead. The simulation
  did not repeat this. The lab may have starved their timers; that is not shown.
- While a signer's retirement is unsealed, every contact carries it: 233 kB/s into that depot for some seconds.

## Newcomers that become the roots

A test of newcomers in a depot's lowest slots allowed a revocation 3 s, and it took 2.4. Such a newcomer becomes a parent just after its jump, so it holds no blocks.
A machine that was one wave behind had already hung up on the old parent, which had them. The limit is 2 s again. On five seeds:

| | Slowest revocation, s | Members that jumped |
|---|---|---|
| Before | 2.38 to 2.57 | 2 to 3 |
| One that has jumped sends checkpoints to anyone | 0.43 to 0.73 | 3 |
| Only to its followers | 0.43 to 0.73 | 2 to 3 |
| A displaced parent is kept for a trial's 3 s; chosen | 0.40 to 0.54 | 0 |
