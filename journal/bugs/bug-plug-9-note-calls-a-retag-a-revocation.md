# The events called a retag's reason that of a revocation

**Found by** testing the clients, on real processes.

**How it showed.** Notes on `tag`, `move` and `rename` said "on its revocation".

**Cause.** The table of acts had no entry for an amendment, and its zero value is a revocation.

**Fix.** An amendment has its own noun.

**Test.** `api/note-calls-a-retag-a-revocation`.
