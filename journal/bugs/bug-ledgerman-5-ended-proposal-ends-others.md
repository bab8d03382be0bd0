# An ended proposal made each repeated `tag` end others

**Found by** the report `ledgerman`, on real processes.

**How it showed.** A `tag` ended a proposal to the contrary. Each repeat then ended any later proposal for that machine.

**Cause.** An ended proposal stays on the shelf, and the signer still counted it as a reason to contest the machine.

**Fix.** The signer passes over proposals that a barrier has ended. A barrier that does contest a machine still ends all earlier proposals for it, as a real change does.

**Test.** `access/ended-proposal-lets-a-repeat-end-others`.
