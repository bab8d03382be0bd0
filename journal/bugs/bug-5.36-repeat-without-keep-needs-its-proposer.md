# 5.36: a repeat without `--keep-tokens` needed its proposer (partly open)

**Found by** independent testing of depot closures, by a model.

**How it showed.** `revoke --keep-tokens a` was proposed, and repeated without the flag while the replicas were down. The proposer exported the file and died. Another signer approved it, and the depot's token still admitted.

**Cause.** The first command's mark outranked the file's wish, and the file did not say whether it was older or newer than the mark. Letting the wish always win would have brought back a form of 5.33.

**Fix.** Since 5.46 the log counts each machine's turns. A proposal now says, in its file and its mail, what those of its machines add up to once its command has taken its own.
While the log has fewer, the wish is newer than every mark, and whoever submits the revocation takes the turns first. A `--keep-tokens` on a signer that holds such a proposal takes them too, and so comes after it.
For a file from before a `--keep-tokens`, `proposal show` and `approve` say that the tokens are not withdrawn (`depots_kept`).

**Cost.** One more header in the file, and a number in a message and a row that no release has.

**Left.** The number is a sum, made at the proposer's head. If that head lacks later turns of those machines, a mark that keeps can still win while the proposer is away, and the approver is told so. A signer of 0.7.0 passes no wish on.

**Tests.** `TestAProposalCarriesItsCommandsPlaceInTheOrder`; `restores/repeat-without-keep-needs-its-proposer`. `TestScripts/unsealed_wish` had required the warning on such a repeat. It now requires the closure there, and the warning on the older file.
