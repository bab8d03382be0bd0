# Tokens and permits are records in the log

**Problem.** In 0.8.0 a token's label, a permit and its daily count lived only on the issuer's disk. An old disk gave a permit its day back
(`old-disk-revives-a-permit`), and listed no token that still admitted machines (`working-token-is-not-listed whole`). Both failed on 0.8.0 and pass now.
To end tokens that nobody could list, the code had grown marks, provisos, a re-vouch of nobody, `--lost`, a `last-token` file and an `unknown` row.
No signer could tell approvers which tokens a retirement ends.

**Design.** Issuing seals a record, and the secret is printed only after a majority of replicas has stored it. Voters hold each admission to
the record. Lists and daily counts are read from the ledger. Package `signer/admit` has all of it, and holds no private key.

**Decisions.**

| Question | Options | Choice |
|---|---|---|
| What is one record? | Keys that share their terms, as first drafted; or terms for each token | Terms for each. A spreadsheet has a label on every row, so 110,000 rows would have been 110,000 updates, each with a signature for every machine to verify. They are now 110. |
| How does a late closure spare later tokens? | Number the closures and retry, as in 5.59; or carry a height | A height, which the command fixes after a quorum has confirmed the head. Sealing it twice changes nothing, so there is no retry loop, and a paused signer may read the request at any time. |
| May an issuer honour a grant that has no record? | Log it on first use; or refuse | Refuse. Otherwise a thief with the signer's key could have the honest issuer admit machines on tokens that no list shows. The cost is that a token whose record 0.8.0 had already lost stops at the switch. |
| Does an unsealed withdrawal outlast a restart? | Drop it, since its command exited with 5; or store it | Store it, as 0.8.0 promised. The rows only help, and losing them is safe. |
| Can a fetch outlast its permit? | The issuer checks again after the seal; or voters refuse it | Voters refuse it. The other way leaves a listed token that nobody holds. |
| When is the migration done? | A stored flag; or never | Never. At each start the issuer logs whatever is live in its old rows and has no record. A flag would be wrong on an old disk. |
| Do records outlast a recovery? | Clear the rows with the registry; or keep them | Keep them for reports only, so `list --token LABEL` still works after a recovery, when it is most needed. |

**What fell away.** Confirming the head for every join on a depot's token, since voters now refuse what a lagging issuer would let through. Only a token with no
record needs that. Issuing while cut off went too, and with it the guess about a paused clock (U5b, and the rest of 5.45).

**Old marks in `log` and `audit`.** A hash cannot be reversed, so the reader works out the likely marks of the revocations and depots that it sees in the same page or file.
An update of nothing but wishes is shown as `bookkeeping`. A key that it cannot place, in a block from before version 3, is shown as possibly a mark.

**Wrong guesses.** I first named withdrawn keys in `log` through the registry, but `log` runs off the event loop, so it takes a snapshot of the records instead.
Two tests of recovery restored a backup from before their token, which had not mattered while a token took no block. They now take the backup after it.

**Costs.** Issuing needs a quorum and a block. Every member can read labels. Servers keep each token's terms in memory until a recovery, and in rows for good,
because no rule reads a clock. Machines download a large run too, at about 60 bytes a token.

**A large run.** `token create --csv` rewrote its output for each 1,000 tokens, and took a file over 64 MiB for a stranger's. It now saves about 20 times a run, and reads its own
output up to 500,000 rows. 110,000 tokens took 45 s, sealing included, and the repeat 6 s: one run, on a shared host at a load near 90. The report on 0.8.0 had 102 to 117 s, and a repeat that failed.
