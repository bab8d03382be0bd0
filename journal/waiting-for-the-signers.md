# A machine that has lost state waits for the signers

**Problem.** 0.8.0 let a machine that knew it had lost denials pass traffic on a third machine's word, and took a read-only boot for no evidence at all.
Both let revoked machines back in. On real processes 0.8.0 fails `read-only-restart-forgets-revocation reboot` and `two-revoked-vouch-for-each-other`.
In the simulation, `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes` had to assert that the revoked peer *talks* after a read-only boot, for nine of its ten ways of shutting a peer out.
[8.21](bugs/bug-8.21-slow-boot-parts-a-pair.md) and [4.19](bugs/bug-4.19-two-revoked-vouch-for-each-other.md) show that no rule can keep both P6 and the revocation here. So P6 gives way, for a machine with evidence.

**What counts as evidence.**

| Found at a start with no tmpfs copy | Verdict | Why |
|---|---|---|
| Opening `keys` for writing gives `EROFS` | Wait | The disk may have been read-only when a revocation came. The probe writes nothing, so a slow or full disk passes it, which was 8.21's fault. |
| Another error, or a hang | No wait | One passing `EIO` would cost a cut-off depot its traffic. A disk that fails for good is usually remounted read-only. |
| The journal is lost, but its note is there | Wait | The first plan was to keep 0.8.0's way out, regaining denials with the note's digest. But the note lags by 0.5 s and is not synced, so it cannot say what was lost. Dropping that also removed the digest, and the race of 8.43. |
| `heads` and `height` are both lost | Wait | The floor in `keys` can be a week old, and a revoked peer can supply a head above it. |
| A known height is lost | Any node's head will do | Nothing else is lost. |

**How the answer travels.** Signers open no port, and each links to only six machines.

| Option | Verdict |
|---|---|
| Only through the replicas | A hostile coordinator could keep the machine out for good. |
| Dial random machines until one has a signer's link | 72 of 40,000 have one. At three dials a second, each signer takes about half an hour to find. Not built. |
| Flood the question, and send answers back along its path | Chosen, from the second attempt on. A question is about 25 bytes, and a node floods at most 64 in 15 s. |

Machines ignore a question that comes from a replica. Otherwise a replica could reach them first, become everyone's way back, and drop the answers.

**What the answer holds.** The denials themselves, under the signature. A digest or a list of names is smaller, but nodes may rightly differ in the denials that they hold,
and a machine would wait for ever for one that it may not take. A signer with more than 4 MiB of open denials gives no answer.

Two signers must answer even where the tolerance is 0, as for approvals: the loss may have been the removal of a stolen signer.

**A trap.** Ending the wait must not outlast the catching up that ended it. The journal is written before the heads, so it goes on owing the present height until that head is stored.

**Cost.** A machine that is both broken and cut off stays silent until root runs `agent stop-waiting`. Signers that have all restarted without a coordinator do not catch up, so they do not answer.
The answering signers may themselves be behind; only a quorum would exclude that, and would make the wait depend on two thirds of the signers.

**Tests.** `TestG6…` in `internal/role/agent` and `internal/sim/fleet`, the tests of `protocol/attest`, and `TestScripts/denials_file_missing`. The fleet's judge fails any run in which a machine passes traffic after a read-only boot on too few answers.
