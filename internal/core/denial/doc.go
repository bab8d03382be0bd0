// Package denial holds what a node enforces before the log has sealed it.
//
// A revocation must not wait for a leader, a quorum or a disk. So a signer sends it out as a trust.OldDenial, and
// every node blocks the machine as soon as it has verified the signature. A Set is one node's denials. It has
// no I/O and no clock: the node gives it denials (Add) and heads (Follow), and asks it for verdicts (Refuses).
//
// # A revocation is never lifted
//
// Once a node has taken a revocation, the revocation ends in three ways only:
//
//  1. The machine's end is sealed.
//  2. Approvers release it. A release is itself a denial, so it needs no coordinator. One that needs a discarded
//     approval is void (discards.go).
//  3. A sealed head shows that its signer has since spent its whole budget on other machines.
//
// No date, change of authority or proof of theft lifts it. If its signer is removed, or its machine is named as a
// relay, it becomes a leftover: the node still enforces it, no longer passes it on, and reports it until a person
// revokes or releases the machine. The same holds if a restore of the servers has lost its signer (branches.go).
//
// # A stolen key blocks one budget
//
// A node holds at most one budget of one signer's revocations, in the order of their arrival, and takes no more.
// It takes none from a key that it knows to be removed or suspended. So a thief can show each node other
// denials, and nodes then differ. That lasts until the leader has sealed the thief's denials on the thief's
// budget, for the third way then ends the rest on every node.
//
// A denial of a machine that joined above the node's head blocks nobody yet, and may name no machine at all. It
// waits apart, so that it cannot take the room of one that the leader could seal.
//
// # Removals and secrets
//
// An approved removal of a signer, and a disablement secret, travel as denials too. They count only while
// their approvals or their hashes do. guard.go keeps one change of authority from undoing another.
//
// # Cost
//
// Taking a revocation, judging a machine and following a block cost the same however many denials are held,
// but for one search of each large approved revocation (large.go).
// A jump, a change of authority, a removal, a release and a spent budget look at each denial again.
package denial
