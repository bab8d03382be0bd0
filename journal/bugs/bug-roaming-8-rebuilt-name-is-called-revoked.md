# A laptop that woke called a rebuilt machine's name revoked

**Found by.** The report roaming-8.

**Showed as.** `ping` exited with 3, and SOCKS5 said "host unreachable". A second try worked.

**Cause.** `Find` chose the remembered address at the old head, and took a failure there for the answer about the name.

**Fix.** It stops waiting for the remembered machine once a head shows that machine gone, and looks the name up.

**Cost.** None.

**Test.** `TestARememberedNameIsLookedUpAgainOnceAHeadShowsItsMachineGone`, and `calls/woken-laptop-misses-a-rebuilt-name`.
