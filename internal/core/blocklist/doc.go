// Package blocklist holds what a node enforces before the log has sealed it.
//
// A revocation must not wait for a leader, a quorum or a disk. So it goes out as a trust.Denial, and every node
// blocks the machine as soon as it has verified the signatures. A [List] is one node's denials. The node gives it
// denials (Add) and heads (Advance), and asks it for verdicts (Refuses). It has no I/O, clock or randomness.
//
// Each kind of denial has one rule for when a node takes it, and one for when it ends:
//
//	          is taken if                      ends when a whole head shows
//	hold      its ticket is given out, and     its ticket spent on it, or burnt
//	          the node has no other hold on it
//	order     it is of the node's epoch        it fulfilled, dismissed or called off
//	removal   it is of the node's epoch        it fulfilled, dismissed or called off
//	secret    the newest authority lists it    (it ends when that stops listing it)
//
// Three properties follow, which model_test.go searches.
//
// Nobody is let back in unasked. No date or change of authority ends a denial. One that the log can no longer seal
// is [Stale]: the node still enforces it, and reports it until approvers repeat or end it. Only a whole head ends
// anything, since a checkpoint without its pages does not show what took the denial's place. The one exception is a hold that
// names a height after its signer's removal, which only a thief can have signed.
//
// A stolen key blocks one machine for each ticket. A thief can show each node another hold on one ticket. The leader
// seals one of them. A restored signer can do the same by accident, so the other revocations are [Stale] until their machines
// have gone or the signer is released. A node that has jumped cannot tell whether a suspension was sealed, so the others are [Lapsed].
//
// No old statement blocks a machine that has been resumed or reinstated. The head that lets the
// machine in also shows the ticket spent, the order fulfilled, or another admission.
package blocklist
