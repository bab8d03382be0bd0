# 3.6 A forward bound itself to a machine that had already gone

**Found by** independent testing of clocks and sleep, by a model.

**How it showed.** A machine was off while a mesh address changed hands. It was given a forward to that address, and started before its network was up. The
forward bound itself to the revoked holder, and refused the right machine until `--rebind`.

**Cause.** The binding went by any head that was not stale, and a stored head counts as fresh for 30 s after a start.

**Fix.** It waits until the machine is level with its source, and that is a replica or the signers have been heard from since (`InTouchWithin`). After a minute without
that it goes by the head that it has, since waiting for ever could bind it to a later successor. The first connection still binds it at once.

**Tests.** `TestAStoredHeadDoesNotCountAsBeingInTouch`. From outside: `connections/forward-binds-at-an-old-head`.
