# Four machines fetched one block at once, and then all stopped

**Found by** the simulation `TestOutcomeOfAFaultInMidDownload`, with a frozen root. Seed 0 took 21.7 s, where the limit is 21.1 s and most seeds take 16 s.

**How it showed.** Four machines asked signers for the same chunks within a millisecond. Four seconds later all had stopped, and the line was idle for 2.6 s.

**Cause.** There were two. After a new head, every machine gave the depot the same second to begin the next object, whatever its rank. So all that held an offer started together. Then, since a stream stops unless it is twice as quick as the others, equal streams all stopped, and each waited for a winner.

**Fix.** The wait after a new head grows with the rank, as the other waits do. A stream that has stopped, and brought the last chunk itself, goes on if no other chunk follows within the time of one. Only one machine can have brought the last chunk, so no message is needed.

**Measured** in simulated time. With the second change alone, seed 0 takes 19.4 s. With both, 60 seeds take 14.6 to 19.0 s, and the median is 16.1 s.

**Tests.** `TestOfStreamsThatAllLoseTheirRacesTheLastToBringAChunkGoesOn`, `TestMachinesThatWaitForTheNextObjectStartInTheOrderOfTheirRanks`.
