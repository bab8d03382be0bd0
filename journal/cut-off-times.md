# A cut-off time rests on the heir's own record

## The problem

`--cut-off TIME` became a height by the blocks' dates. A signer noticed only blocks that came over five minutes after their dates. So a thief
who held the coordinator too could date an admission two minutes back and keep the machine in, and by any amount that the heir's clock was slow.
The runbook asked the operator for a margin.

## Options

- **Signers refuse to vote on a wrong date.** Sealing would depend on clocks, and any tolerance is a margin again.
- **Always subtract five minutes.** Safe with a good clock, but it shuts out five minutes of honest machines, up to 600,000 at the door's rate. It is kept for
  an heir with no record: one that was down, lost its disk, or ran an older version.
- **Ask the other signers what they held.** Not built. The answers travel through the coordinator, which is the suspect.
- **Record each vouch's arrival.** Chosen: one unsynced row of 18 bytes for each append that holds a vouch. A row says "I held this height by then", so
  losing one moves a cut-off back and never forward.

For a slow clock, the heir adds the greatest lead that a block's date or a beacon request has shown in the last day or two. A lie about the time can then only move
a cut-off back or have it refused, and that ends too. A first version kept one lead with an expiry, which could fall just after a theft. The price: after a leader whose clock was over five minutes fast, times
within those days are refused, and the operator gives a height.

## What is left

An heir with a slow clock that has only ever heard a coordinator as slow as itself has no true time to go by. The lead is not stored, and a quiet log
restores it within 10 s of a start.
