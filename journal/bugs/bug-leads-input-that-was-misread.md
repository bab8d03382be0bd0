# Four kinds of input were misread

**Found by:** The leads of the reports api (4 and 8), desk (4) and contracts (7).

**Showed as:** A token sheet headed `Depot name` gave tokens for any depot. Two rows with a ditto mark became one, so `revoke --csv` left a machine out. `audit --at TIME` called a piped log no log. The API redirected a stranger's `//v1/machines`.

**Cause:** Unknown columns were passed over. A lone quotation mark is valid CSV. The audit read its input twice. The router cleaned paths before any permit was asked for.

**Fix:** Each of the first three is refused with its cause. A path that is not clean is an unknown path.

**Wrong guesses:** None.

**Cost:** None. A machine whose whole name is `/` must still be given to the API by its identity or address.

**Test:** `TestASheetsDepotUnderAnotherHeadingIsNotPassedOver`, the bad files in `sheet_test.go`, `TestAnAuditAtATimeSaysWhyItCannotReadAPipe` and `TestEveryPathNeedsAPermit`.
