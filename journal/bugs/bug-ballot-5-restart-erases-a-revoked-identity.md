# A restart with a spent token erased a revoked machine's identity

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** The machine was reinstated, and said "the token is used up" for good.

**Cause.** `--token-file` replaced the keys of any machine that had gone.

**Fix.** A machine that a person revoked keeps its identity. See [the design](../when-a-pod-joins-again.md). `meshlock join` by hand still replaces it before the token is judged.

**Test.** `suspensions/restart-with-a-spent-token-erases-a-revoked-identity`.
