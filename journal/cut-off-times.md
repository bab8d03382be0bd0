# A cut-off time rests on the heir's own record

## The problem

`--cut-off TIME` became a height by the blocks' dates. A signer noticed only blocks that came over five minutes after their dates. So a thief
who held the coordinator too could date an admission two minutes back and keep the machine in, and by any amount that the heir's clock was slow.
The runbook asked the operator for a margin.

## Options

- **Signers refuse to vote on a wrong date.** Sealing would depend on clocks, and any tolerance is a margin again.
- **Always subtract five minutes.** Safe with a good clock, but it shuts out five minutes of honest machines, up to 600,000 at the door's rate. It is kept for
  an heir with no record: one that was down, lost its disk, or ran an older version.
- **Ask the other signers what they held.** Not built. The answers travel through the coordinator, which is the suspect, and a removal must work without it.
- **Record each vouch's arrival.** Chosen: one unsynced row of 18 bytes for each append that holds a vouch. A row says "I held this height by then", so
  losing one moves a cut-off back and never forward.

For a slow clock, the heir adds the greatest lead that a block's date or a beacon request has shown in the last day or two. A lie about the time can then only move
a cut-off back or have it refused, and that ends too. A first version kept one lead with an expiry, which could fall just after a theft. The price: after a leader whose clock was over five minutes fast, times
within those days are refused, and the operator gives a height.

## An heir that has heard no true time

We had left this as a caveat. A test with the heir and the replicas three minutes slow kept the thief's machine in. So would an heir that is slow by more than the lead's cap.

| Option | Why not |
|---|---|
| Check the clock when the cut-off is asked for | It may have been corrected since the theft. |
| Trust beacons | They allow a minute of skew, and a busy log has none. |
| Learn the offset now and then, and carry it by uptime | A paused virtual machine stops both clocks, and then catches up on just the blocks that matter. |
| **Ask the others the time after each vouch** | Chosen. The nonce is drawn after the vouch came, so delay can only move a cut-off back, and silence ends in a refusal. |

The time taken is the earliest that more other signers than the tolerance agree is not too early. The latest answer would let one fast clock spoil every
cut-off until its date came. The result only ever lowers what the heir's own record gives, so those rows are unchanged and older programs still read them.
It costs a round of mail for each signer and each block with a vouch, at most one a second after the first eight, and nothing on a quiet log.

Its rows were first left unsynced, like the arrivals, on the guess that losing one was as harmless. But on a quiet log the last one stayed unsynced for days. After a crash the heir
asked again, took the vouch for days late, and refused every time in between. It now syncs once the log has been quiet for a second. In a stream the next block does that.

## What is left

Vouches that an heir stored under an older program have only that program's record. Refusing them all would take times away for the whole past, on every upgraded signer.
With three signers or fewer the tolerance is zero, so the stolen key's own answer can confirm a slow heir's clock.
