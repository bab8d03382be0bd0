# Stopping a signer before it is retired

## Problem

The log refuses a retirement if the key vouched for anything after the cut-off, and approvers sign the cut-off. People take
hours to approve. A signer that goes on admitting meanwhile spoils every proposal.

## Options

- **A second command on the retiring signer.** Removal is meant to be one command, and that machine may be out of reach.
- **A "stop" update in the log.** Exact, but a new rule for every machine, and it needs approvals of its own. Not built.
- **The proposal is the request to stop.** Chosen. A signer that holds a proposal for its own removal vouches for nobody.

That alone was not enough. With the old key admitting 20 machines a second, 35 of 40 simulated retirements were spoiled by
admissions already with the coordinator. The retiring signer now says when those are sealed, and the heir waits for that,
for 2 s at most, and proposes again if the cut-off moved: 0 of 40. That message is not signed. A false one only ends the
wait early, and the log still refuses a cut-off that would lock a machine out.

The cut-off is the block of the key's last vouch, not the head. So the command gives the same proposal when repeated after a
crash, and approvals already given still count.

## What a stolen key could do with it

As first written, one key could propose everybody's removal and halt all enrolment. Now a proposal with one approval stops a
signer only if its author has no such proposal against anyone else. Proposals spread to all signers, so a thief stops one
at most, in its own name. With the coordinator's help it could show each signer a different one, but a hijacked coordinator
can block joins anyway. A stopped signer asks machines to retry, and does not refuse them, since the stop may be lifted.

Two more came from rereading the mail path as a thief would. Names in a proposal carry a signer's vouch, but a stolen signer
can vouch any name for any identity, and so ask to revoke "lost-laptop" while naming a server; running signers now compare
names with their log. And checking a large proposal takes thousands of signatures, so a flood could have kept the others from
sealing the thief's removal; mail now has a rate for each sender and replica.

## Why a retired signer does not erase its own key

A quorum of old sealing keys can show a long-absent machine a false history, so it would be good if each went with its signer. Erasing it at the signer's own
sealed removal is not safe:

- The seal may have reached this signer alone, from a coordinator that then died or lied. The others are still in the old epoch, and with four down they need
  this signer to hand it on or to answer their roll call. The sealing key signs that answer, and is also its identity on every link.
- Both keys are in one file under a passphrase, which the running signer does not keep. It could only delete the file, and then neither this program nor an older one would start.
- The file's backups would keep the key, and so would a signer that is down or lost, which is a common reason to retire one. The operator would
  still have to destroy those, having been told that the key was gone.

Waiting for a seal of the next epoch would answer only the first. So destroying the keys stays a step of the retirement.
