# A revocation was put down to a request that had been discarded

**Found by:** api-3.

**Showed as:** A permit's proposal was discarded. Its signer later approved another's proposal, and `show` gave the permit, its actor and its reason.

**Cause:** The log takes a signer's last note about a machine for its motive. Revoking and proposing replaced an old note, but approving did not. A request with no motive also inherited the note of any proposal that was still open.

**Fix:** One rule, in `signer/motives.go`. A request that has the signer sign something new makes its own motive the last word, even a blank one. A repeat fills in what was left out. Any other request changes nothing. A blank note takes back only its own signer's words.

**Wrong guesses:** Marking notes as later, or with their request, would need a record that 0.9.0 misreads or refuses.

**Cost:** None. If one signer has two open proposals for a machine, the later motive still stands for both, since a note does not name its proposal.

**Test:** `TestARevocationIsNotPutDownToARequestThatCameToNothing`.
