# Each contact of a late depot fetched the head again

**Found by** tracing `backlog-then-burst` at a third of its size (K34).

**How it showed.** The largest depot's line stayed full for as long as the load lasted. In 50 s, 227 of its machines took manifests from outside machines, and 110 took pieces: 2.4 MB, against 0.2 MB from the replicas.

**Cause.** Every contact of a late depot is ahead of it. A small object is fetched after 2 s without a look at the line, and on a full line every stream stalls that long. A machine whose heads were overdue also opened a link for each contact in datagrams.

**Fix.** While the depot downloads, a contact on a slow path leaves the head to that download.

**Cost.** A root that shows a manifest and then stalls can keep a machine from such a contact for 18 s, and from a comparison for 20 s. Its other sources are asked as before.

**Test.** `TestAContactOnAFullLineLeavesTheHeadToTheDepotsDownloadForAWhile`.
