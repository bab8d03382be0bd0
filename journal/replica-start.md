# A replica seals revocations before its directory is loaded

## The problem

With 400,000 machines and 3,000,000 updates, the first receipt came about 2.3 s after all replicas were restarted. Revocations
submitted in that gap count against a p99 of 1 s. Opening the ledger read 400,000 credentials and 520,000 former machines, on one
core, before the replica took a link.

## Tried

All on a shared 32-core VM. The open is timed in a test with 8 cores, and the receipt by `BenchmarkRestart`.

| | Open | First receipt |
|---|---|---|
| Read the tables in parts, side by side; slots in a slice, former machines in a sorted one | 1.1 to 1.2 s | not timed |
| Open the head alone, and load the directory beside the running replica | 62 to 106 ms | 256 ms |
| The same, with signers redialling within 100 ms and not 400, and the load held to half of the cores | | 163 ms |
| That, into 6,000 roots that redial every 150 to 300 ms | | 360 ms |

I expected the first row to be enough, at about 0.3 s. The profile showed 5 s of CPU for each open, spread thin: pebble's blocks,
decoding, three maps, the fingerprints, and over a quarter in `memmove` and `memclr`, which I read as the first touch of fresh memory.
No one part was worth removing, and all of it grows with the fleet.

A revocation needs none of it. It names a slot, whose row the roster's fingerprint vouches for. So the replica starts from the head, and
the daemon reads the directory from a snapshot of the store. Blocks that arrive meanwhile are stored as usual, and their effects are
recorded in the directory when it is handed over. Every check of the old open is still made, and damage that it finds still sets the store aside.

The rule for old and empty disks never used the directory, and is unchanged. The simulation now starts every replica this way, with
the load taking up to a second.

## Not built

- **Indexes of names and keys on disk,** so that nothing is loaded. It needs a migration, puts reads into every admission and rotation,
  and loses the check that the directory is whole.
- **The same for signers.** One that restarts is outvoted meanwhile. If more than four restart at once, sealing waits about 1.1 s at this size.
- **A shorter silence before a frozen leader is replaced.** Its 620 ms is the 600 ms of `silenceTicks`. Less would depose leaders that
  are only slow, on a crowded host or a long link. I did not measure how often.

Routine updates still wait for the directory: 1.1 s at 400,000 machines.
