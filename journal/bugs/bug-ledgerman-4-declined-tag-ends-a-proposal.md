# A `tag` that was not confirmed ended a proposal

**Found by** the report `ledgerman`, on real processes.

**How it showed.** The command exited with 2 and said that nothing was changed. An open proposal for one of its machines could no longer be approved.

**Cause.** The barrier was logged before the question. That did little harm until the fix for tiller-9 had barriers end proposals.

**Fix.** The barrier follows the confirmation. If the plan is different after the barrier, the command asks again. The plan does not name the proposals that will end.

**Test.** `access/declined-tag-ends-a-proposal`.
