# X9: joins that were under way when a stolen signer was removed

**Found by** the lab, which gave up on unfinished joins, and then by a script on real processes.

**Showed as** newcomers that were "admitted, but shut out". That is right: the stolen signer admitted them after its cut-off, and nobody kept them.
`join` exits with 3 and names two ways back. `sign --again` worked. `leave` and a new `join` failed with "another machine has that name".

**Cause in the product.** Such a machine never took its credential, so `leave` only erased its keys, and its name stayed in the roster.

**Fix.** It takes its credential, and is then like any machine that is cut off. Its `join` still fails. That costs nothing.

**Cause in the lab.** Its operator means to wait for a signer's joins before listing the machines to keep. But a join counted as under way for only a second, so with slow disks some were sealed after the list was made.

**Fix.** A join counts until it ends. No check changed.

**Wrong guess.** Vouching for the missed machines after the removal ended their joins, but the checker rightly counted their time outside.

**Not shown.** `large-depots` itself was not run. A version with 300 machines shut nobody out in two runs. On three busy cores it broke P6 5 and 11 times, and twice in one run of 0.9.0. Those breaches were not traced.

**Tests.** `TestAMachineCutOffInMidJoinCanLeaveAndFreeItsName`; `signers/join-under-way-at-a-removal`.
