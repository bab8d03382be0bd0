# Behind a firewall that drops only WireGuard, calls never fell back on TLS

**Found by.** The report connectors-7.

**Showed as.** Nothing passed in 60 s, in or out.

**Cause.** Contacts and knocks got through, so each new session and circuit was bound to UDP again. Nothing remembered that the last path had carried no packet.

**Fix.** Each end counts the contacts in a row after which it heard nothing. After two, of which the last was relayed, the next contact is made on a circuit that stays on TLS. The two ends count alike, so no message has changed.

**Cost.** Such a first call takes 3 to 6 s, which can miss N1. The pair stays on TLS until its next contact. A filtered end needs the new program, and so does the caller.

**Test.** `TestASiteThatDropsOnlyWireGuardFallsBackOnTLS`.
