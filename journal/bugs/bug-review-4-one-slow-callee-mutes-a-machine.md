# One slow callee sent a machine's other calls to links

**Found by** review-4.

**How it showed.** On an overloaded host, calls raced a TLS handshake from their start, which made the host slower still.

**Cause.** If a link overtook one unanswered Call, the machine took itself to have no UDP. And when a callee asked for a link, the dial waited for a timer, behind any blocks that were to be replayed.

**Fix.** A machine that has heard any callee in the last 30 s has UDP. A link that a callee asks for is dialled at once.

**Cost.** For 30 s after a machine loses UDP, each of its calls waits about 0.4 s before it dials.

**The rest** of review-4 is in [the page on slow calls](bug-K34-slow-calls-fill-the-line.md).

**Test.** `TestASilentCalleeIsCalledAgainAndNeverDialled`. [No call is sent to a link for another's silence](../one-contact-protocol.md) any more.
