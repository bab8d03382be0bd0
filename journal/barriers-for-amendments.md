# Barriers for amendments

`tag laptop --remove admin` found nothing to change and exited with 0. An earlier `--add admin`, which had timed out on another signer, was then sealed (ballot-10). A real change would have overtaken it, by moving the binding's `Amended`. The rules refuse an amendment that changes nothing, so this one could not.

Options, of which the last two were built:

- **New rules** that let an empty amendment move `Amended`. That is exact, but needs a switch of the whole network.
- **Ask the other signers** what they have unsealed. A signer that is off cannot answer, and cold signers are always off.
- **Drop an amendment when its command gives up.** Copies stay with the replicas, so that only narrows the window.
- **Log a request for each machine,** as `revoke` does. A repeated sheet of 40,000 rows would add over a megabyte to the log each time.
- **Log one barrier for all machines.** The leader seals no single signer's amendment that was made before the latest barrier, and its author drops it.

A barrier for all machines came first. A loop of commands that changed nothing then starved a signer 200 ms away (tiller-2). So a barrier now names its command's slots, at about 35 bytes each, and is for all machines only beyond 1,000.

An amendment needs a field that says when it was made. `Ref.Seen` may be any height from the admission on, so signers now set it to the next height. Signers of 0.10.0 give the admission's height. They would never drop a barred update, which would stop their sequence, so theirs are not barred.

What it costs:

- A `tag`, `rename` or `move` in which any machine is as wished takes one small block, and so a quorum and most replicas. Before, it needed neither to be writable.
- A barrier for over 1,000 machines also ends other machines' unsealed amendments, and a loop over one machine can still starve a distant signer's change of that machine. A command that still waits asks again by itself, and one that exited with 5 has no effect.
- A stolen signer can log barriers without end, and so delay other amendments until it is removed.

A barrier that ended every proposal for its machines would let a tool that repeats one tag starve every other change of them. So at first it ended none, and the signer refused while a complete one waited. A proposal that lacked approvals then outlasted it (tiller-9).
Now the signer looks for proposals that would undo a fulfilled wish, and marks one machine of each as contested. Such a mark ends earlier proposals by their nonces, as [a repeated revocation](requests-that-find-nothing-to-do.md) does. The refusal is gone.

Still open: a signer may not have heard of the proposal, and a leader of 0.10.0, or one that lies, ignores barriers.
