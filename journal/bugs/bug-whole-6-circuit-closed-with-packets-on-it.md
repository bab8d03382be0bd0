# A circuit was closed with packets still on it

**Found by.** The report whole-6.

**Showed as.** After a rotation, about half of the first pings through a relay had no answer.

**Cause.** The pair met on a circuit, and the caller closed the circuit as soon as a call in datagrams had given the pair a better path. The callee went on sending by the circuit until it saw the close.

**Fix.** `meet/circuits.go` now owns the move. Each end sends by the new session once it knows that both have that session. The caller closes the circuit 2 s later.

**Cost.** A relay keeps each such circuit 2 s longer. A callee of 0.9.0 still loses what it sends at the moment of the close, but that is no longer the first exchange.

**Test.** `TestNoPacketIsLostWhileAPairLeavesItsCircuit` lost 19 of 1,000 replies without the fix.
