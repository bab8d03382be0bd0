# 6.35: `fleet` called machines silent whose parent or replica had just hung

**Found by** independent testing of the record against the promises, by a model. That run was not kept, so this is one cause that was reproduced, and may not be the only one.

**Showed as** eight of ten running machines silent, just after their depot's first machine was paused, and nine after its replica was. Killing or restarting any one node did not show it.

**Cause.** Polls went only to followers, and a hung source is given up after 10.5 s, or 2.5 s if it is a replica. `fleet` ended after 1.5 s of quiet, so its second poll, at 3 s, was never made.

**Fix.** After 0.25 s a machine also passes a poll to those that keep it as their parent's twin. `fleet` calls nobody silent before a second poll.
Waiting out the 10.5 s would have made each `fleet` that slow, since a large fleet always has a machine off. Spares in other depots carry no poll, or any machine could use up another depot's allowance.

**Cost.** One more small frame for each machine and poll, as a rule inside its depot. With a machine off, `fleet` takes about 5 s in place of 1.6 s, and two polls.

**Left.** A machine whose parent and twin have both hung, or that runs 0.7.0, is silent until it has found another parent. To the asker that is the same as being off. The dashboard asks once in each round.

**Tests.** `TestAMachineWhoseParentHangsAnswersOnceByItsTwin`, `TestAMachineThatMissedOnePollIsNotCalledSilent`; `monitoring/hung-parent-hides-its-machines`.
