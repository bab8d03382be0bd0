# Where the time goes

## The question that needs separate hosts

One host of 32 cores runs a fifth of the fleet, and its cores are shared by 250 machines each. It cannot say how long a revocation takes with all 40,000
running, whether `firm-peak` ends at that size, or what the slowest revocations and calls wait for when 300 depots call on six relays and one data centre.
40,000 rosters need about 560 GiB, so the smallest cluster that answers this is 28 hosts of 8 cores and 32 GiB, with small hosts for the servers.
