# A laptop that moved behind another NAT could not be called for 11 to 20 s

**Found by.** The report roaming-7.

**Showed as.** It called out within 2 s, but rings went down its dead links until those timed out.

**Cause.** The agent saw that its address had gone, and only rotated.

**Fix.** It then also closes its standing links, and dials them afresh.

**Cost.** A host with two addresses that loses the listed one redials links that may have been sound. From the fifth machine of a depot on, a mover still waits 3 s before it links to the relays.

**Test.** `TestAMachineThatMovesBehindAnotherNATIsCalledAtOnce`, and `calls/moved-laptop-cannot-be-called`.
