# A late machine was sent every download of its depot, and pulled blocks that it had

**Found by** overloaded runs of the lab (K31, X4), and read in review-2, review-3 and review-6.

**How it showed.** An overloaded fleet received several times what it needed, mostly after the load had stopped. In one trace, 1,500 machines were sent 4.4 GB of shared chunks by their parents.

**Cause.** A late machine asks to see its depot's downloads. Both parents then sent it each chunk, and all of them again with each new manifest. Most were pages, which move no head.
The only brake was a gauge that lapsed when a parent stopped releasing heads. Also, a sign of life from any source made a machine pull the blocks that lay in its own inbox.

**Fix.** Pages go down the tree only as proof, at 16 KiB a second, whatever the gauge says. The second root still gets all. No source is asked, or looked for, while what has come waits for the processor.

**Wrong guess.** To thin out denials and blocks too. `thinner-link` then took up to 65 s and broke P2, where 0.9.0 takes 25 to 33 s. So a late machine may still get blocks from both parents.

**Cost.** If both roots fail in mid-download, the next machine fetches most of the roster again.

**Tests.** `TestAMachineThatWatchesADownloadIsSentProofOfItAndNoCopy` and `TestBlocksThatWaitForTheProcessorAreNotPulledAgain`. [overload.md](../overload.md) has the runs.
