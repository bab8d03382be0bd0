# census-9: a retry noted a machine twice if another had gone

**Found by.** Checking a record of requests under faults against the promises. Release 0.9.0 does not have it.

**Showed as.** A request for two machines became a proposal, and one of them left. The same request then made a smaller proposal, with a second note and event for the other machine.

**Cause.** `noteProposal` wrote a note for every new batch.

**Open.** A fix (b53476fd) gave such a batch no note. Its revocation could then be put down to another request for good (renewed-1), so the fix was undone.

**Wrong guess.** The retry could reuse the larger proposal. But then its approval would not add up with the same request's on another signer, which proposes only the rest.

A repeat is also noted twice after a rollback of all servers, since the signer no longer holds its proposal (judged-1). No fix was tried for that.

**Tests.** `api/retry-notes-a-shrunken-request-twice` is an expected failure. Both scripts of `renewed` guard against the undone fix.
