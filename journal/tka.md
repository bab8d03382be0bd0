# What meshlock takes from Tailscale's key authority

meshlock began as a reading of `tailscale.com/tka` v1.102.5 and its callers,
`ipn/ipnlocal/tailnet-lock.go` and `cmd/tailscale/cli/tailnet-lock.go`. No code
was copied. The figures are from planning runs of that version with 12 keys, on one
core of a shared 32-core AMD EPYC VM; repeats differed by 10-25%. A statement
without a figure comes from reading the source.

## The problem

TKA keeps a handful of signing keys honest against the control server, and does it
well. meshlock has to do the same for 40,000 machines and 300,000 updates, and make two
promises that TKA does not: an acknowledged update is never lost, and a machine's head
never moves back. The question was whether to import the package or to keep only its ideas.

## Kept

| Idea | Why |
|---|---|
| A hash chain of signed updates from a genesis that names the trusted keys | The server that stores it needs no trust. |
| Every machine verifies for itself and filters its peers | A hijacked server can then only withhold. |
| A machine rotates its WireGuard key with a longer-lived key of its own | Rotation needs no signer awake and no person. |
| Votes on keys, and the order among rivals: weight, then a removal, then the lower hash | It is deterministic and favours taking trust away. Here it is the last tie-break, below seals and prepares. |
| Disablement by a secret whose digest is in the state | Switching the lock off needs no signing key. Unlike in TKA it is no cure for lost keys, since only a seal admits a machine. |
| The names of the commands | Operators know them. `docs/tailnet-lock.md` maps them. |

## Changed

| Topic | TKA | Evidence | meshlock |
|---|---|---|---|
| Finality | `pickNextAUM` picks among siblings whenever they appear, so nothing is final. | A late fork cut an applied chain from 201 updates to 2. A removed key regained trust by forking from an earlier parent in 20 of 20 trials, before compaction. | A head counts only once a quorum of signers has sealed it. |
| Who may change the signers | `aumVerify` asks for one valid signature. A checkpoint replaces the whole state. | One key with one vote replaced every other key and the disablement secrets. | An authority change needs approvals from more signers than may lie. |
| Machines | Their signatures travel outside the log, in the network map. | A rotated-out key still verifies. The caller hides it only when the same map also shows its successor (`rotationTracker`), and the server writes that map. | Admissions, rotations and revocations are updates, so each slot has one current key. |
| Rotation | Each signature nests the one before, trimmed at 15. | A peer check grows from 48 µs and 177 bytes to about 800 µs and 1,797 bytes. | At most two signatures, and a generation number. |
| Length of the log | Scans stop at 2,000 steps (`limits.go`). | `Open` fails from 2,001 stored updates, and sync from 2,000 behind. | Every sealed header commits to the state. A machine far behind fetches the roster pages that differ. |
| Cost of sync | The server walks the chain for each request. | 0.7 ms at the head and 18 ms at 1,000 behind: 27 and 731 CPU-seconds for 40,000 machines. | Blocks prove themselves, so machines relay them. |
| Removing a signer | The command re-signs that key's machines one at a time, from the server's list, then removes the key. | Not measured. A machine that the server leaves off the list is locked out. | One hand-over signature adopts the key's vouches up to a sealed head. |
| A stolen signer | `revoke-keys` forks the chain before the theft and outweighs it with co-signatures. | It relies on the same lack of finality as the attack above. | The log only grows. The removal names a cut-off, and later vouches stop passing the gate. |
| First contact | A machine bootstraps from the genesis that the server sends. | | The join token pins the genesis and a recent head. |
| Pre-signed enrolment | A wrapped auth key carries a private key that can sign any node key for as long as its signer is trusted. | | A token is limited by count, expiry and depot, and can be withdrawn. |
| Exempt peers | A peer that the server marks `UnsignedPeerAPIOnly` skips the check. | | No class of peer is exempt. |
| Disablement digest | Argon2. | | SHA-256. The secrets are always 256 random bits, so stretching adds nothing, and a cheap check lets every machine test whatever it is shown. |
| `local-disable` | Switches the lock off on one machine with no secret. | | Left out. |

## Why not import the package

Reasoned, not tried. The first three rows are changes to what is valid, which is most of the
package; the 2,000-step limits are unexported constants; and its file store shares the
package with verification, where meshlock wants a core with no I/O.
