# A removal that another change voids

## The problem

A change names its epoch, so a refill that is sealed first voids the removal of a stolen key. Two things then went wrong.
`--cut-off 36h`, repeated as the runbook said, meant a later moment and let in what the thief had admitted meanwhile. Only a sealed cut-off
was held, and a test showed the same drift while the first proposal was still open. And if the removal was already out as a notice, the key
stayed suspended on some nodes and trusted in the log, with nothing in `proposal list`.

## The cut-off

A time is capped by the lowest cut-off among open proposals, notices and a row that each signer writes when it sees a removal voided.
A sealed cut-off is one more cap. The command used to put it in place of any time, so an earlier time was called "so already" and the thief's machines stayed in.
Refusing relative times would have broken the runbook, and a record in the command's directory would not serve another heir.
One stolen signer can propose a cut-off that is too early for another key. That errs towards a review, the preview says so, and a height overrides it.

## The suspension

| Option | Against |
|---|---|
| The notice lapses with its epoch | A thief who holds the coordinator seals any waiting change and is free again. |
| Approvals that name no epoch | A new rule for every machine, and old approvals could be replayed. |
| An alarm | The key stays in the log until somebody reads it. |
| **The notice's approvers approve the same hand-over for the new epoch** | A signer signs with no operator present. |

It signs only what its own signature in the notice already covers: that heir, that cut-off and those kept machines. The work starts from
the notice, which is durable, so a crash loses nothing. A removal that never had all its approvals suspends nobody, and is not renewed.
Older signers do not renew; they list the new proposal like any other.
