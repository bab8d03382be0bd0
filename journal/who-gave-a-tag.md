# Who gave a tag, and when

**Problem.** [A check](check-rules.md) left two wrong answers with one cause: a roster said which tags a machine has, and nothing of how it got them.
So a stolen signer's removal could not find the thief's tags, and a lagging machine could not see that a tag had been off between two pages.

| Option | Verdict |
|---|---|
| The remover reads the log, and proposes retags | Not built. A removal's format has no room for them, the thief can retag until the seal, and a recovery loses the log. |
| Voters remember each grant in their directory | Not built. It has the last of those faults, and does nothing for the lagging machine. |
| A retag is also a re-vouch | Not built. An honest retag would then carry a thief's own machine past the cut-off. |
| The binding holds each tag's giver and height | Taken. Both faults become a comparison of two heights, which every machine makes itself. |

A tag from a retag takes 8 bytes and not 2, so a slot with one such tag takes 64 bytes and not 58. Tags from tokens cost nothing more, since the credential has their giver and height.
The widest page grows from 100 to 196 bytes a slot. Buffers and patches keep their old size, and such a page is edited in place.

**What failed.** A restoration rebuilt the binding and copied only its tags, so a recovery made a thief's tags look like a token's. The test that recovers before the removal found it.

A tag that the thief took off stays off, as its revocations stand.

## Kept machines

A removal's re-vouches skipped the check of granters, since approvers may give any tag. But approvers were not shown those tags, so they had not given them.
Voters now check them like any other re-vouch, leaving out the tags that the removal ends. Stripping the tags instead would have kept a machine that can call nobody.
