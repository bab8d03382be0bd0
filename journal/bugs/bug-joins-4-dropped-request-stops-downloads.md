# One dropped request ended all downloads on a link

**Found by** review-1, and shown on real processes by joins-4.

**How it showed.** After a slow spell a leaf got no large revocation from its parent, though the link was quick again.

**Cause.** A source ignored every request while its link had over 2 MiB queued. The asker took only the answer to its oldest request, so it discarded all later pieces.
Giving the offer up after a minute kept the requests, so each new offer was given up at once. A dropped question for a proof, or for the denials of a list, was never asked again either.

**Fix.** A full link gets an empty answer, or the offer again, behind what is queued. Older sources still drop requests, so an answer that skips one, or a timeout, makes the asker forget its requests and ask again. A question for a proof lapses after 20 s.

**Cost.** None. If an older source drops the last requests of a download, that source is still waited for a minute.

**Tests.** `TestARequestOnAFullLinkIsRefusedAndNotDropped`, `TestADownloadSurvivesRequestsThatItsSourceDrops`, `TestALinkIsAskedForAProofAgainAfterItHasDroppedAQuestion`, and `depots/dropped-get-stops-downloads`.
