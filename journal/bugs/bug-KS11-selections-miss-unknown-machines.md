# KS11, KW1 After a recovery, selections missed `unknown` machines

**Found by** a reading of the project's own records, by a model.

**How it showed.** `list --signer` and `list --token` left them out, and so did a stolen signer's plan. Their names could be given to others. `list --depot ''` listed the whole fleet.

**Cause.** Each read only the directory, where such a machine is a stand-in with no voucher, admission or name.

**Fix.** They use the credential that the server had from before. A list that other machines may belong in names them and exits with 3, and the plan counts them apart; it also counts the machines that the signer had inherited. The signer refuses a known name to a newcomer. An empty filter is refused.
Cost: after a recovery, a list by a token from before it exits with 3 for as long as machines that joined in the gap are in.

**Tests.** `TestAListHasOrNamesEveryMachineThatMatches`, `TestAnUnknownMachineKeepsItsNameAndIdentity`, `TestARemovalsPlanCountsUnknownMachines`, `TestARemovalsPlanCountsInheritedMachines`, `TestScripts/recover`.

**What is left.** The name of a machine that joined in the gap and has been off is on no server. A newcomer with that name looks like one with a free name, and refusing all newcomers would stop enrolment.
