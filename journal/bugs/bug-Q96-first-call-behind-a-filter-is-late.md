# A first call took 6 s behind a firewall that drops only WireGuard

**Who found it:** a simulated test of 0.10.0, kept as an expected failure (Q96).

**How it showed:** four contacts came before the first reply, each after 1.5 s of silence.

**Cause:** one failure of a direct path was free, since a NAT may only have forgotten it. That held even for a path which had never carried a packet.

**Fix:** after a quick contact that has brought no packet, the next is relayed. A slow contact does not count, or an overloaded server's callers would all move to the relays.

**Test:** `TestAFirstCallIsQuickAtASiteThatDropsOnlyWireGuard`.
