# 5.36: a repeat without `--keep-tokens` needs its proposer (open)

**Found by** independent testing of depot closures, by a model.

**How it shows.** `revoke --keep-tokens a` is proposed, and repeated without the flag while the replicas are down. The proposer exports the file and dies. Another signer approves it, and the depot's token still admits. `restores/repeat-without-keep-needs-its-proposer` shows it.

**Cause.** The first command's mark keeps the tokens until the depot is next closed, and outranks the file's wish.

**Why it is open.** The file does not say whether it is older or newer than the mark. If it is older (`revoke a`, export, `revoke --keep-tokens a`), the approver has the same log and the same file, and must keep the tokens. So letting the wish win would bring back a form of 5.33.

A fix is possible, and no code was tried: number each machine's wishes in the log, and have the file and the mail name the number that they replace. That changes the file, the message and the marks.

**Meanwhile.** The repeat, `proposal show` and `approve` say that the tokens are not withdrawn, and why (`depots_kept`; `TestScripts/unsealed_wish`). Refusing the repeat or the approval would hold up a revocation in an outage.
The proposer closes the depot if it runs at the seal. `token withdraw --depot` closes it from any signer.
