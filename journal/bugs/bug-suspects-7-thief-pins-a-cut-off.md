# suspects-7: a thief's proposal pinned another signer's cut-off

**Found by.** The report suspects-7.

**Showed as.** A stolen signer's unapproved `--cut-off 0` outlasted its own removal, and turned a later cut-off by time into height 0.

**Cause.** Any one signer's proposal was stored as a limit for good, without its author.

**Fix.** The stored cut-off names its approver. Only an approved removal, or the heir's own approval, limits a time. The word of a key that is known to be stolen is ignored. If any other signer has proposed a lower height, the command refuses and names both heights.

**Wrong guesses.** Ignoring only known thieves leaves the same harm while the theft is unknown. Ignoring all other signers lets a second heir's "36h" drift past the theft.

**Cost.** A second heir may have to give a height. So may any heir with a cut-off that 0.9.0 stored, since that has no author.

**Test.** `TestAThiefsProposalPinsNoCutOff`, `trust/thief-pins-another-signers-cut-off`.
