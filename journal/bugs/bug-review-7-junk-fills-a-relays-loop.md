# Junk could fill a relay's loop with key exchanges

**Found by.** The report review-7, by reading. The connectors report then measured it.

**Showed as.** 30,000 junk datagrams a second slowed first calls from 0.02 s to at most 1.7 s. No promise broke.

**Cause.** A relay opened every datagram that looked like a request, on the loop that also passes rings and denials.

**Fix.** Requests that count against no member's allowance have a budget of 2,000 a second. While that is spent, the relay opens no request.

**Cost.** A smaller flood than before now pushes callers onto links.

**Test.** `TestJunkCostsARelayABoundedNumberOfKeyExchanges`. The flood was not repeated on real processes.
