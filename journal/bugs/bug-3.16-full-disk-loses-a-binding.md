# 3.16: a forward's binding that a full disk could not store is lost at a restart

**Found by** independent testing of machines' disks, by a model.

**Showed as** a forward that followed its name to another machine.

**Cause.** The binding is a new file, which needs free space.

**Fix.** Each agent sets 32 KiB aside in `forwards-reserve`. A binding that gets no file is written there in place, one to a sector, and `--rebind` clears it.
Until it has its file it is also beside the machine's shadow in memory, which covers a read-only or hung disk for as long as the host runs.
Refusing connections until the binding is stored would have broken P6.

**Left.** A binding is lost at a reboot if the disk took no write at all, or was full at this release's first start, or 64 others wait. The alarm says so beforehand. That start looks the same as the forward's first.

**Tests.** `TestABindingThatGetsNoFileOutlastsARestartUntilItIsRebound`, and `e2e/outside/connections/full-disk-loses-forwards-binding`, also with `reboot`.
