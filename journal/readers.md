# Only readers get the log

## Problem

In 0.5.0 any key that opened a link to a replica or a machine could pull every block and page, look up any name, and ask for addresses.
The routes were: pushed and pulled blocks, pages, runs and changes, fronts, re-vouches, look-ups, name and address errands, sources, a join repeated for
another identity, the block that proves a receipt, polls, denials, and a recovery's landings.

## Where to check

| Option | |
|---|---|
| In each handler | Not built. A new message would be open until someone remembered it. |
| In the feed | Not built. Look-ups, errands, receipts and recovery do not pass through it. |
| **Around the `Env`, by the kind of each frame** | A kind that is not listed goes only to readers. The feed and the overlay needed no check of their own. |

A head and one frame to each of 40,000 readers cost the guard 5.0 to 5.9 ms, on a busy 32-core EPYC VM (`go test ./internal/protocol/access -bench Wave`).
It checks no signature for a reader: the roster is sealed, so the fingerprint is enough.

## What counts as proof

The first plan was to serve any credential whose signatures verify and whose slot has the same occupant, or whose admission is above the head. Neither is safe.
A vouch covers neither slot nor height, so a former machine can claim any, and can search for a height that matches the occupant's 16 bits. So:

- A machine shows every credential that its pending rotations would give it, and one must match exactly.
- A caller that is newer than the head waits. The answerer shows its own credential in order to pull from it, which is the one thing that a former machine gains by posing.
- An agent of 0.5.0 shows one credential, in its greeting. If it missed its own rotation, the block with that rotation ties its key to the slot, while the peer still holds it.
- Only servers give the page that proves a machine gone, since only they know its true slot.

A denial and a cut-off do not end the right. Both can come from a stolen signer, and the machine must then hear the news that mends it.

No node judges a token. The issuer does, by admitting its holder, whose requests wait at the replica until then.
A new server is named to the replicas by the signers that hold its proposal. Before that it cannot be told from a stranger.

## What failed

| Fault | Found by | Mended by |
|---|---|---|
| A head without pages was read as an empty roster, and members erased their keys. | 2 of 200 simulated seeds | Only a head with a page can end a machine. |
| A machine that had erased its keys went on to store older heads from stale sources, and took itself for a restored disk. | 1 of 700 seeds | It stops following. The simulation's check of P4 now passes over it, if the log agrees that it is out. |
| A join took 1.01 s when a wave had just gone, since the parent did not list the newcomer yet. | a test written on that suspicion | Replicas push an admission to its own depot at once: under 0.3 s. A proof carried by the newcomer was not built, at about 6 kB for each join on the uplink. |
| A revoked machine waited on a parent that had answered it before having its page. | a test of fronts | The parent hangs up once the page shows it gone. |

## Code for older programs

Commands tested for older daemons in seven places, once by an error's text, and the daemon read "not ready" from a peer's words. 0.5.0 sends the number
and has all those routes but one, so these went. A command to a daemon that was not restarted now fails with that daemon's own error.
