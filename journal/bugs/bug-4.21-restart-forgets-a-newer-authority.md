# 4.21 and 4.22: a restart judges denials by an older authority than the last run did

**Found by** independent testing with a record of requests, by a model.

**Showed as** a revoked peer that got back in after a restart on a read-only disk, if its denial was of a new signer or followed a refill, and a lock that was off again by its old secret (4.21).
On a full disk, denials that were long sealed took the budget from an open one (4.22), as they do in 0.7.0.

**Cause.** A start put the last run's denials back at the stored head. Which of them count depends on the head.

**The rule.** What a start rebuilds equals what the last run enforced.

**Fix.**
- With a shadow, a start goes on at the last run's own head, with its newest checkpoint and its re-vouched credentials. The shadow needs no jump and no list of whom that head shuts out any more.
- On a disk that has gone back it [must not take that head](bug-8.22-restored-fleet-waits-for-a-lost-height.md). It works out whom the denials block there, and refuses those too.
- After a reboot on a full disk, across a change of authority, it leaves out each lone denial whose machine an unstored head shows gone.
- A denial of a signer that the head does not know yet is kept until it does. It used to be deleted as lapsed if that head's authority was over a day old.

**Cost.** In the last case the machine no longer passes those denials on, just as it had stopped doing before the restart.

**Tests.** `TestWhomAMachineHasShutOutStaysOutWhateverItsDiskDoes` crosses a new signer and a refill with each fault. Also `TestADenialThatIsPutBackBeforeItsSignerIsKnownWaitsForThatHead`, `TestALockThatIsOnAgainStaysOnUnlessTheDiskGoesBack` and `TestAMachineThatCouldNotStoreItsRevouchStillTalksAfterARestart`.
In `e2e/outside/machines`: `read-only-restart-forgets-later-signers-denial`, `read-only-restart-switches-lock-off` and `full-disk-restart-displaces-denial-after-refill`.
