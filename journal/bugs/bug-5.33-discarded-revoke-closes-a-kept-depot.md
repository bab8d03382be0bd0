# 5.33: a discarded revocation closed a depot that was to be kept

**Found by** independent testing of depot closures, by a model. 0.7.0 passes the script.

**How it showed.** `revoke a` was proposed and discarded. Then a and b were revoked with `--keep-tokens`, b first, and the depot's tokens ended.

**Cause.** The discarded proposal's mark stays in the log, and fits a later proposal of the same machines. `--keep-tokens` logged its own mark only if that command emptied the depot, but any machine may turn out to be the last.

**Fix.** It logs one for every machine of a depot. The new property then showed a second way: if another signer had discarded the first proposal, that signer's closing still waited for the machine. A discard now takes out of the signer's closings the machines that nothing else is revoking.

**Cost.** One more update for each `--keep-tokens` command that empties no depot. 5.36 now applies after any such command, and not only after one that emptied a depot.

**Left.** The old mark still closes the depot if the mark that keeps is missing: the command ran on 0.7.0, or the depot was closed since. An upgraded approver is told so.

**Tests.** `TestAnApprovalEndsTokensJustWhenItSaysSoAndItsCommandAsked`; `restores/discarded-revoke-closes-a-kept-depot`. The older property missed it, since it has no discards and allows any ending once one command has not kept.
