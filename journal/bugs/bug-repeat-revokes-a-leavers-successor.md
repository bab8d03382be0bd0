# A quick repeat revoked the next holder of a leaver's name

**Found by** the tests of real processes, on a busy host.

**How it showed.** `stale_signer_revoke` failed 3 of 6 runs: a `revoke` that had timed out on a signer that was behind was repeated, and revoked the machine that had taken over the name.

**Cause.** The name was guarded only once the first request was sealed, and the signer catches up before that.

**Fix.** A signer also counts the requests that wait in its outbox. Another signer, or this one after a restart, cannot know of them.

**Test.** `TestALeaversNameIsGuardedBeforeTheRequestToRevokeItIsSealed` and `TestScripts/stale_signer_revoke`.
