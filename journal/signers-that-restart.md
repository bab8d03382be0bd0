# Signers that restart

Sealing stopped for 20 to 50 s when all signers restarted in a fleet of 40,000. Two fifths of a signer's time went on a pass over the roster for each report of another signer.
Every wait also had a floor of 8 s once a machine was silent or the head was old.

## Changes

- The canvass keeps a state for each slot and a count for each state.
- A replica opens its poll as soon as the waiting signers have all asked, and passes the answers on in bulk. Signers verify them in batches, on all cores.
- A signer does not dial while the poll brings answers faster than dials would, and drops a dial whose machine has answered.
- The 8 s are for machines to find a replica. If most replicas' links have stood that long and still answer, that time has been given, and the floor is 1 s. A replica's uptime was rejected as the evidence, since a snapshot restores it. A link does not survive that.

## Figures

The lab, with 9,000 of 10,000 machines running in 75 depots, on 8 cores of a host whose load was 100 to 200. One run each. The earlier had real disks and broke P6, and the later had disks in memory, so the processor times compare better than the waits. The changes were not timed apart.

| | Before | After |
|---|---|---|
| All 12 restart | 18.6 s, 52 processor-seconds | 3.8 s, 7.3 |
| Five restart | 2.2 s, 2.3 | 1.3 s, 1.5 |
| The lab's set-up, while the machines boot | 62 s, 244 | 33 s, 62 |

Processor time includes starting the 12 programs. In simulation, with 600 machines that answer, it takes 1.2 to 1.6 s, behind NAT too. With a few that are silent it takes 4.4 s for five signers and 5.3 s for all.

## What failed

- Taking a dial for unanswered after 1 s and not 4, to sweep machines that are off sooner ("Hear the fleet by one poll when signers restart"). A fleet that is nearly all off took 9 s and not 10.5. But a flooded depot passed for one that is off, got 85 handshakes in place of 2, and had its heads 3 s later.
- The earlier poll missed a quarter of a fleet that was still forming its trees. A parent now also asks the followers that have linked a moment later.

## Not taken

- Dividing the dials among the signers. Nobody can prove a machine's silence, so 8 of 12 would still have to dial each.
- Giving a silent machine less than 4 s to take its dial. It may be the only holder of a later head, so five signers miss the 2 s if one of their sample is silent.
- Deleting the dials. Without them a hijacked coordinator could hide a later head.
