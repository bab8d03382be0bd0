# 8.16: a machine that was revoked while `unknown` never learnt it

**Found by** independent testing of the fixes to joins, by a model. 0.7.0 has it too.

**Showed as** a machine that could neither join nor leave, and said `ready`. It had joined or rotated in lost blocks, and was revoked while it was off.

**Cause.** A server sends the proof that a machine is out only if it has a record under that identity. The record was under its stand-in's, or there was none.

**Fix.** The server also looks under the identity that the stand-in had before. With no record at all, it takes a signed credential from before the recovery at its word, and sends that slot's page.
A vouch covers no slot, so a former machine could have read the roster page by page. Each identity is therefore held to the first slot that it names, and a stolen signer's vouch does not count.

**Cost.** Such a machine can read one page of its choice, with no names in it, for each start of a server. One that a stolen signer admitted in lost blocks must still have its data removed.

**Tests.** `e2e/testdata/unknown_machine_learns_its_end.txtar`; `e2e/outside/restores/revoked-unknown-machine-never-joins`.
