# census-9: a retry noted a machine twice if another had gone

**Found by.** Checking a record of requests under faults against the promises. Release 0.9.0 does not have it.

**Showed as.** A request for two machines became a proposal, and one of them left. The same request then made a smaller proposal, with a second note and event for the other machine.

**Cause.** `noteProposal` wrote a note for every new batch.

**Fix.** A batch gets no note if it is what is left of an open proposal whose note has the same motive, and is the last word about each machine. Readers go by that last word. Before a proposal with another motive is noted, `keepOpenMotives` gives the batch its own note, as it already did.

**Wrong guess.** The retry could reuse the larger proposal. But then its approval would not add up with the same request's on another signer, which proposes only the rest.

**Cost.** The retry still makes a second proposal.

**Tests.** `TestARepeatedRequestThatHasShrunkIsNotedOnce`, `census/retry-notes-a-shrunken-request-twice`.
