# A relay was dialled only at the address in the log

**Found by.** The reports connectors-8 and field-2.

**Showed as.** A relay that had moved carried no call, though the roster had its new address. A lone relay behind one-to-one NAT could neither call hidden machines nor be called by them.

**Cause.** `relay add` copies an address into the log, and every machine used only that copy. So did the relay itself, although its NAT does not turn packets round.

**Fix.** A relay's ports are also tried at its roster address, and by the relay itself at a local address. Whoever answers must still prove the relay's key.

**Cost.** Where the two addresses differ, each request in datagrams goes to both. A relay can now move without approvals, but cannot change its ports. Naming another address no longer keeps traffic away from the roster's. The demo relied on that to take away UDP, and now holds the relay's UDP port instead.

**Test.** `TestARelayIsFoundAtItsRosterAddress` and `TestARelayThatCannotReachItsPublicAddressUsesItself`.
