# `audit` passed a genesis record with changed bytes

**Found by** independent testing of restores, by a model, in a sweep of garbled exports.

**How it showed.** The fields of the genesis that follow from the others could change, and the file still verified. No answer was wrong.

**Cause.** The audit rebuilds those fields, and did not compare them with the file's.

**Fix.** It compares them. No cost.

**Tests.** `TestNoByteOfTheGenesisChangesUnnoticed`.
