# A call to a new machine waited for a whole download

**Found by** joins-3.

**How it showed.** Behind 0.5 Mbit/s, after 8,000 admissions, a call to the newest machine took 22 to 29 s.

**Cause.** Pages were fetched only by a machine that was over 256 blocks behind, however large the blocks.

**Fix.** While a download needs over 2 s more, a machine asks for the page of an address that its roster lacks. A parent that lacks it too passes the question up.

**Cost.** One page crosses the line for each such address.

**Left.** While the network supports agents of 0.8.0, the question names no address, so a parent does not pass it up. Only machines with a source outside the depot then gain.

**Tests.** `TestACallToANewMachineWaitsForNoDownload` and `calls/call-to-newcomer-waits-for-download`.
