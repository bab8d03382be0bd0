# The ways in which a denial still ends unsealed

[The guard](bugs/bug-1.2-change-ends-approved-denial.md) closed those that a change opens. Each of the rest is two runs that look the same to a node and need different answers. [The change that is being sealed](bugs/bug-1.22-denial-made-during-a-retirement.md), and [KL18, KL21 and KL31](bugs/bug-KL18-KL21-KL31-shown-and-open.md), have since been run.

| | One run | The other |
|---|---|---|
| Its signer is removed as stolen (KS6) | The operator signed it, and the machine must stay out. | The thief signed the same bytes, and the machine must be let in. So the plan lists it for a person to decide. |
| An earlier date displaces it (KS6) | The first to arrive is genuine, and the thief dated the second back. | The first is the thief's, and the genuine one was slow. Going by arrival breaks D3, and enforcing both breaks S4. |
| It is hidden behind a thief's proof (KW2) | The one more denial that a node is offered is genuine. | It is the next of an endless flood. A node that takes it has no bound (S5). Those that held it before do list it. |
| A restored signer looks stolen (KL21) | Cut off, it signs a budget after each of five restores, and cannot know of the earlier ones. | A thief signs the same 80 denials. |

The first three rows hold only after the cut-off. What signers held before that block [is sealed in the stolen signer's place](bugs/bug-KS6-denial-from-before-the-theft.md).
The last holds only for a signer that is cut off from every node each time: any other gets its earlier denials back, and counts them before it signs more.

A denial that is made after a quorum has prepared the change that ends it cannot hold that block back, or signers would stay locked on it for ever. Those that had it in force approve it again.
At a node that first gets it after the change, it is what a retired key would sign with an old date.

Two more could be mended only by code for old programs, and were left. A lone denial passes between 0.6.0 and later programs only once it is sealed (KS7): a running 0.6.0 skips the new kind, and its own cannot be counted.
A node that missed a pardon of 0.5.0 blocks that machine until the next change (KL31): it would take passing and verifying pardons again.

An approval leaves before it is on disk, since a revocation waits for none. So `approve` can fail and still count (KW4). It exits with 5, which may always have taken effect, and now says so.

A machine that lacks its current credential after a recovery, when no server has it, must join again (KL18). The roster holds only its fingerprint, and two bytes of the admission, which a thief can match.
A restored machine has lost the node key that the fingerprint covers. Letting it in on a signer's memory of an earlier credential would take a new kind of sealed update, which was not tried.
