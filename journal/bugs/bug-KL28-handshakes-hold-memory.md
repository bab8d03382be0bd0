# KL28 Each handshake could make a node hold 256 KiB

**Found by** a reading of what one link can hold, by a model.

**How it showed.** A caller with no key sent a certificate of 250 KiB, and the node read it all before it refused. At 18,000 links that is over 4 GiB, against the promised 768 MiB.

**Cause.** TLS gathers a whole certificate message before anyone sees it, and no total counted those bytes.

**Fix.** After the greeting a handshake may read 8 KiB (`host/transport.go`). Ours take about one. It costs nothing.

**Left.** An open link keeps a goroutine and TLS's buffers, which a caller can grow to tens of kilobytes. Only the limit on links bounds their sum. A replica must hold 40,000 honest links,
whose buffers grow too, so we set no total. No flood of that size was run.

**Test.** `TestAHandshakeCannotMakeANodeHoldMuch`, which failed before.
