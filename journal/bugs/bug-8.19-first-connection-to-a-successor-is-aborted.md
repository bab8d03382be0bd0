# 8.19 After an upgrade, the first connection to an address's next holder was aborted

**Found by** independent testing of hosts, by a model. The fix of 3.15 brought it.

**How it showed.** A connection from before the upgrade had long been closed. Its address went to another machine, and the first attempt to connect to that failed.

**Cause.** The address was cut at the first contact, whether or not anything old was left, and a cut also ends the attempt that prompted the contact.

**Fix.** It is cut only if the host still has a connection with it (`daemon/met.go`). That costs one listing of sockets for each such address.

**Left.** If the old connection is still open at that contact, or the new one is a connected UDP socket, the new one is ended too, once.

**Tests.** `TestAConnectionWithNoRecordThatHasClosedCostsTheHeirNothing`. From outside, `machines/upgrade-aborts-first-connection-to-successor`.

**Also.** A connection with no record had come to end only when the heir was met. It again ends at the head that removes its machine, and `TestConnectionsFromBeforeTheStartEndWithTheirMachine`, which had been deleted, is back.
