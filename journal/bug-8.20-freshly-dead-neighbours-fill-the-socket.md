# 8.20 Neighbours that died as their ARP entries went cut a machine off for 6 s

**Found by** independent testing of hosts, by a model, as what was left of 8.4.

**How it showed.** Eight peers on a LAN lost power while the neighbour table was flushed. A healthy peer answered nothing for 5.7 to 6.7 s.

**Cause.** Their datagrams waited for ARP and filled the socket. A peer was rationed only once it was called silent, and a full socket puts that off to 4.5 s, so they filled it a second time.

**Fix.** Rationing begins when the answer is overdue, full socket or not. Only the new contact still waits. The gap is now 2.7 to 2.9 s, which is ARP's own wait.

**Cost.** A live peer that answers nothing for 1.5 s behind a full socket loses its large datagrams until it does.

**Tests.** `TestAPeerThatDoesNotAnswerStopsFillingAFullSocketBeforeItIsCalledSilent`. From outside, `machines/freshly-dead-neighbours-fill-the-socket`.
