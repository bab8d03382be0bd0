# KS19 A cold signer could be shown a false name

**Found by** the project's own review of its records, by a model.

**How it showed.** It showed the name that some signer had signed for a machine, and that signer could be stolen.

**Cause.** A file proved its authority, and not its roster.

**Fix.** `proposal export` adds the roster's pages and the logged credentials as headers of the block, which older programs pass over. A cold signer shows only names that those prove. Cost: a few kB for each page, and a file that 0.7.0 exported shows identities and no names.

The other half of KS19 has no fix: a file with a discarded approval is, to a signer that has heard nothing, the same bytes as one with a standing approval, and approving by file must work with every link down.

**Tests.** `TestASignerWithoutALogIsShownOnlyTheNamesThatTheLogGave`.

**What failed.** A second block in the file was the first idea, but 0.7.0 refuses a file with two.
