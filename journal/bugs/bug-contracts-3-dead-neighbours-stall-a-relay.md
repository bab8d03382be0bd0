# contracts-3: dead machines on a relay's LAN stalled it for everybody

**Found by** the report contracts-3.

**Showed as** an unrelated pair that lost its traffic for 2 s.

**Cause.** Linux charges a socket for datagrams that wait for a neighbour's hardware address. An agent rations its silent peers for that reason, and a relay did not.

**Fix.** A relay applies the same ration to a receiver that has sent nothing back for 2.5 s.

**Cost.** One look-up for each run of datagrams. A live receiver that is silent for that long loses datagrams while the socket is over an eighth full.

**Tests.** `TestDeadNeighboursDoNotStallARelaysSocket`; `depots/dead-neighbours-stall-a-relay`.
