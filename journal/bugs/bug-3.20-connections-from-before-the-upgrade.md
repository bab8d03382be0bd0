# 3.20 and another: what was connected before the upgrade reached the address's next holder

**Found by** a reading of the fix of 3.15 (a container's TCP), and by independent testing of hosts (3.20, the host's connected UDP), by models.

**How it showed.** The connection was made under 0.7.0, and the new agent never met that machine. It was revoked, and the next holder of its address received what the program wrote.

**Cause.** An address was cut only for a machine that the agent had met, or with which it found one of the host's TCP sockets. A container's cannot be found, and UDP was not asked for.

**Fix.** The connection need not be found: its machine was admitted before the agent's records began. That height is kept (`daemon/since.go`), and a peer admitted later gets only TCP connections whose SYN is on record.
The packet that prompts the contact has been held by then, so held packets are judged again before they leave. For 3.20, the start lists connected UDP sockets too.

**Cost.** Every TCP connection is now on record, where only those with a cut address were: a table look-up for each packet, and a few writes to memory for each connection.

**Left.** A handover that was complete under 0.7.0, before the upgrade.

**Tests.** `TestJustThePeersAdmittedSinceTheRecordBeganAreDoubtedWhateverRestarts`, `TestADoubtStopsWhatWasHeldForConnectionsThatAreNotOnRecord` and `TestAHeldPacketThatTheDeviceDisownsIsNotSent`.
From outside, `upgrades/upgrade-spares-container-connection` and `upgrade-spares-connected-udp`, which failed before.
