# Keeping machines by name

## Problem

A name means its latest holder. A thief with a signer revoked `web1` and admitted his own, and `--keep-csv` with an inventory of names
kept his in while the plan said "shuts out 0". `--keep` and `sign --again` read names the same way.

## Options

| Option | Against |
|---|---|
| Take only identities | Inventories hold names. People would export identities from `list`, which holds the thief's. |
| A name means its holder at the cut-off | Kept machines joined after it, and the thief can revoke one of those too. |
| Warn in the plan | One line among a thousand, and `--yes` reads none. |
| Refuse only if the stolen key revoked the earlier holder | The thief can also wait for a machine to leave, or for an honest revocation. |
| **Refuse a name that another machine has held since the cut-off** | Chosen. A machine that was honestly reinstalled in that time needs its identity too. |

Mesh addresses change hands as well, and a thief can hurry that by admitting machines, so they follow the same rule. A node key needs no
proof of possession, and older stores remember only its last holder, so it is always refused. For the same reason a look-up by key now tries
identities first: a machine could otherwise take another's identity for its node key, and be kept or revoked in its place.

## Where the check runs

The signer answers on a route of its own, so one that has not been restarted fails instead of finding no doubt. A new field in the look-up's reply would
have been silently absent. The check follows the preview, because only that turns a time into a cut-off.

It is one pass over the rows of former machines, off the signer's own goroutine. An index by name would have changed the store, for a command that is run once in a theft.
A dry run with an inventory of 39,000 names that kept 1,000 took 0.95 to 0.99 s in all, on 40,000 machines and 300,000 updates (three runs on five cores of a shared EPYC VM).

## What is left

A name that was free at the cut-off, and that only the thief has used since, looks like any honest newcomer's.

## Keys that changed hands

`revoke` by a node key hit a decoy that had taken the key after its owner rotated. The row of an old key now ends with the machine's slot and height of
admission, so a later holder erases no earlier one, and a look-up scans the key's rows. Keeping only the first holder would have cost a read for each rotation.
A look-up by a node key or the start of a key costs 30 µs on the node's own goroutine (1.2 s for 40,000 of them among 260,000 old keys, three runs on a shared EPYC VM). Other names and whole identities cost nothing more.
Rows from before 0.5.0 still hold only the last machine to have given a key up.
