# 3.30 A name could read as another machine's address

**Found by** independent testing of names, by a model, and a reading of the proxy.

**How it showed.** The name `::ffff:100.64.0.1` was admitted. The SOCKS5 proxy takes that for the address 100.64.0.1, so a connection to the name would go to another machine.

**Cause.** The signer refused only the IPv4 spelling of a mesh address.

**Fix.** It refuses the mapped spellings too. A name that is in the log stays.

**Tests.** `TestNewNamesAreNotPaddedAndStoredOnesStayValid`.
