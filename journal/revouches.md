# A jump carries the re-vouches

## Problem

Simulation seed 361591 broke P4. A machine lost power with its rotation sealed, and later jumped to height 9 over a re-vouch at height 6, from another
machine and with the coordinator down. Its fingerprint covered a signature that it had never seen, so neither of its keys matched. It passed no traffic.

Keepers were meant to cover that, and had three holes. They wrote a second after the head. They dropped the credential if a delayed rotation followed the re-vouch. And
one that had itself jumped held nothing.

## Options

| Option | Why not |
|---|---|
| Choose the key apart from the credential | Nothing that the machine holds says whether its rotation was sealed. A guess is wrong in the other case, and a key without a credential passes no gate. |
| Put the generation in the roster | It changes a signed format, and still gives no credential. |
| Refuse a jump until the credential is known | A source that lacks it would keep revocations from the machine. |
| Send only the asker's own with a jump | A source that had jumped would not have it. |
| **Send all, and let every machine hand them on** | Chosen. There are none until a stolen signer is removed, and then one for each good machine that it admitted after the cut-off. |

A credential is about 300 bytes, so the cap of 256 adds under 80 KB to a jump. The roster proves each with one hash.

## Seeds that all have re-vouches

Only 28 were sealed in 5,000 ordinary seeds, so seeds from 1,000,000,000 up start with a theft. Of the first 1,000, six failed before this change, on P4 or P6, and none after.
The next 10,000 found four more, all alike: writing the re-vouches failed, writing the head then worked, and the power went. A head is now stored only after them.

## The stored head is not the enforced one

A machine with a full disk enforces new heads and serves jumps from its last stored one. Its list of re-vouches followed the enforced head, and that failed twice: seed 1021701788
pruned the entry of a machine that only an unstored head revoked, and a test then showed a second re-vouch displacing the first.

| Option | Why not |
|---|---|
| Serve no jump while the disk fails | An empty neighbour may have no other source (P6). |
| Take new re-vouches only once their head is stored | They must be on disk before that head, or a power cut between the two loses them. |
| **Keep the older one too, until the stored head proves the newer** | Chosen. The file's format stays, and an older agent uses the first entry for a slot, which is the newest. |

## What is left

A lying or older source can leave them out. The machine is then at a head whose key it cannot name until any other node answers it. It keeps both keys
meanwhile. Above 256 re-vouches, a source that is not of its depot may lack it too.
