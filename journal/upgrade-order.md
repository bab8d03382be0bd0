# The order of an upgrade from 0.6.0

The upgrade to 0.6.0 needed one order. For this one nothing said whether it does, and the only test with two releases was a random run that was started by hand.

`e2e/upgrade` tries three orders with real binaries: replicas, signers, machines; signers, machines, replicas; and machines, replicas, signers. All three pass, with no silence over 1.5 s.
So no order locks anyone out. One cost depends on it: a single signer's denial passes between the releases only once it is sealed. Old replicas would not carry an upgraded signer's,
nor upgraded ones an old signer's. So the changelog says to do the servers in one sitting, and then the machines, with each depot's roots first.

The checker had excused old nodes from five checks and from the faults of disks, for the sake of 0.5.0. They now get all of them. That run failed once, on the alarm of a hung disk:
an old agent skips the new denial, so it had nothing to write. The check now counts only sealed updates for such an agent.

Two faults were planted to see that the tests can fail. With agents that serve no pages, the old machine never stored its roster. With another number for the frame of a secret,
the lock stayed on.

Three first failures were the tests' own. Signers waited, rightly, for a depot made only of absent machines. A revoked guest's slot went to one of those after 2,000 admissions.
And a frozen machine that is cut off cannot be refused, since only its credential names its voucher, so the test counts each resident's peers and then wakes it.
