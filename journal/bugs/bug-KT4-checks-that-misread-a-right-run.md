# KT4: the record's checks misread two runs in which the product was right

## A block sealed during the final exports

**Found by** the upgrade run of 0.6.0, seed 813308. **Showed as** P3 agree: a signer showed a height that no final log had.

**Cause.** The checker allowed such a height only after the *last* export had been audited. A block that is sealed after one signer's export, and that the last exporter does not have yet, fell between.
That run's record was not kept, so it is inferred that this was its case.

**Fix.** An export notes when it began. Every height shown before the first one began was on some server, so one of the exports must have it.

**Test.** `TestOnlyABlockThatIsSealedDuringTheExportsMayBeInNone`.

## A gap alarm taken for a recovery

**Found by** CI. **Showed as** "tokens ended" broken five times, and no recovery to check. At first sight a closed depot's token had admitted a machine.

**Cause.** The run was so short that the machines held every block, so servers with empty disks filled up again from them. One raised the gap alarm meanwhile.
The driver took that for a recovery, and tried a token that rightly still worked. The checker then blamed every try, since they share a name.
With the machines' window of blocks widened, one run of two lost no block, and a signer raised the alarm in it.

**Fix.** The driver reads from the log whether there was a recovery. Before the last disaster it has more blocks sealed than a machine keeps, so there always is one.
That adds about 270 acknowledged withdrawals to the record.
