# Checkers that excused too much, and one that asked too much

**Found by** reading the checkers against the fixes, and by new simulation seeds, by a model.

**The record's judge** counted breaches apart under the names of bugs that had since been fixed or narrowed. KR4, KS3, KS4, KS5, KS8, KS18, KW9 and the alarms at an old head or after a signer's restore
are now plain breaches. KW5 passes only if the list says that it is not whole, or the token was withdrawn. KL16, KS6, KS12, KW8 and the names without a quorum are cut down to the cases that have no fix.
Three runs of `load` (seeds 7101 to 7103, with every extra among them) then had no breach. KW9 is open, so a run that meets it will fail.

My first form of KL16 went by the generation in `status`. That is the log's, and not that of the key on the disk, so it called five right waits breaches.

**The simulation's judge** failed seed 3881000463 on b5fdceb: a machine gave pages to a former member. Its disk had been rolled back to before that revocation, and its host remembered only the height.
That stops its traffic, but [readers go by a node's own head](../../docs/security.md#who-can-read-the-log), which listed the caller. The judge now holds such a machine to its traffic alone until it has that head again.

**Left as they are.** `e2e/promises` holds a resident of 0.6.0 only to sealed revocations, since that program cannot read the newer denials (KS7). It stops sealing before it restores every server (KS2),
and excuses a machine that was rolled back past a rotation, or has lost its heads, until it is a member again. It also forgets what such a machine knew, which the record's judge does not.
Behind a queue that drops nothing, no denial can pass the handshakes, and that test stays an expected failure (KT8).

**Two more, found by running the suites after other fixes.** The mutant "no count proves a theft" was sought among 600 wide seeds, few of which draw a large enough flood, and that search ran out of its four minutes.
`TestW4AFloodIsBoundedNewsAndEndsForGood` shows the same finding on its first seed, and now guards it. And `hosts/old-disk-late-network` had come to pass by what an agent keeps in memory, so it now clears that.

**A second reading, by a model,** found the fleet's judge looser than the manual for rolled-back machines. Its excuse for their readers is gone, and it holds them to their denials again. Departures have only directed tests.
The agent's tests count out their spare addresses, since random ones clashed and panicked in one run of eight. That takes two draws from each test's generator, and so changes what its seed does.

**The record's judge** never followed up a `revoke` that said that no other node had confirmed its denial, so a signer could lose that denial and pass. The machine must now be gone at the end,
unless the signer was in trouble then, or later lost its disk or its seat. Three records pass, and each fails with such an answer added for a machine that stays.
