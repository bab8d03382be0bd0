# KE2, KW7 `revoke --csv` could revoke a machine that was not meant

**Found by** a reading of the project's own records, by a model.

**How it showed.** A repeat revoked a machine that had joined again under a listed name. Under `Name,Hostname`, the row `Anna,till7` revoked `anna` if no `till7` existed. A machine could call itself `--dry-run`.

**Cause.** A name means its latest holder, and a second column of names counted only if it named some machine.

**Fix.** A row is refused if its machine joined after the file was last saved, in place of a revoked one. That goes by dates, so it guards against slips and not against a thief. Only a second column called `host` may mean something else.
Signers admit no new name that reads as a flag, or as a mesh address, which `ping` would take for another machine. The hint after a race no longer says to repeat blindly. Cost: an old inventory with a rebuilt machine must be saved again.

**Tests.** `TestScripts/revoke_repeated`, `TestNewNamesAreNotPaddedAndStoredOnesStayValid`.

**What is left.** `revoke NAME` for a replacement that is stolen too is the same command as a late repeat, so it revokes. A `Host` column that names no machine is the same as one of racks.

**KW10.** A withdrawn key does not say whether it is a token's, a permit's or a mark, so `log` now says that it may be any. Rows of old node keys from before 0.5.0 are as they were.
