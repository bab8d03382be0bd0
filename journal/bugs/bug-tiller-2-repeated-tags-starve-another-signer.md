# Repeated tags starved another signer

**Found by** the report `tiller`, on real processes.

**How it showed.** While one signer repeated a `tag` that changed nothing, a distant signer's `tag` of another machine exited with 5.

**Cause.** Each barrier ended the unsealed amendments of all machines.

**Fix.** A barrier names its machines: see [the design](../barriers-for-amendments.md).

**Test.** `TestABarrierEndsNoAmendmentOfAnotherMachine` and `access/repeated-tags-starve-another-signer`.
