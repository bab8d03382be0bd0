# A relay hid that its first UDP port was closed

**Found by.** The report connectors-10.

**Showed as.** `status` and `doctor` passed, but no call in datagrams got through the relay.

**Cause.** The relay took any free port for UDP, and kept an old one. Callers send only to the first.

**Fix.** The relay opens the first port or reports the error, and tries again every 5 s.

**Cost.** Until that port is free, its circuits carry traffic by TLS.

**Test.** `TestTheFirstPortIsOpenForUDPOrIsNamed`.
