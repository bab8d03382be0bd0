# Carrying access rules and tags

**Problem.** A head may count only with its rules and tags (A3). Version 3 had room for a hash of the rules, so a machine that jumps to a checkpoint would have had to fetch and store them by some new way.

| Option | Verdict |
|---|---|
| Fetch the rules by their hash | Not built. It needs a request, a file, a place in recoveries and backups, and a state for "the head without its rules". |
| Put the compiled rules in the settings | Taken. Every path that verifies and stores a checkpoint brings them. The price is a cap of 32 KiB; 1,000 rules without names take 13,002 bytes. |

**A wrong guess.** The first version (4508a3a3) hashed the rules with the rest of the settings. A proof has a checkpoint for each epoch, so 200 changes of 10 KiB would have added 2 MB to every join and proposal file.
After about 45, the quick evidence would no longer have fitted one message. The state's hash now covers the rules by their own hash, and only a proof's head has them: that snapshot has 260,215 bytes (9b1374c8).

## Changing tags

An approved retag that stood alone could be replayed to give a tag back. So it is part of a change of settings, whose approvals end with their epoch. That needed no new kind of proposal.
A retag names its machine by the binding, in about 17 bytes, where an outcome with a credential takes about 250. Tagging 40,000 machines takes two proposals, each drafted in under 2 s.

One signer's retag spends budget. Spending the last unit ends the signer's unsealed denials, so a retag may never spend it.

## Which rules apply while a machine catches up

New rules with old tags can allow what no head allows, or cut off a fleet that was tagged just before. Allowing only what both heads' rules allow has the second fault too.
So a pair is judged at the older of its two checkpoints. That left a lagging machine on old rules for no reason in the usual case, where no tag has changed.

The extension now has the height of the latest retag. That one number settled three things:

- A checkpoint's rules apply without any page if no tag has changed since.
- Signers know when a lost branch changed tags, and do not supersede it until those are repeated.
- A full disk's summary holds no tags. A test showed a reboot giving a tag back. Such a machine now keeps no summary, and waits as after any loss.
