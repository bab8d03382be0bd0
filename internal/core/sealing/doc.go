// Package sealing decides which block follows a head, among signers of whom
// some may lie and through a coordinator that nobody trusts.
//
// Each height has rounds, and each round has two votes. A signer prepares at
// most one block in a round. Shown a quorum of prepares, it locks on that block
// and commits. A quorum of commits is the seal.
//
// The lock makes a seal final. Any two quorums share an honest signer, so once
// a block is sealed, every later quorum holds a signer that is locked on it.
// That signer prepares another block only for a quorum of prepares from a round
// above its lock, and there can be no first such quorum.
//
// The rounds make a split temporary. When prepares are divided, the leader
// gathers a quorum of statuses, which opens the next round, and proposes the
// block of the highest lock that it has been shown. Every round needs such a
// proof, so no one can skip ahead and use the numbers up.
//
// A [Voter] is the signer's side and a [Driver] is the leader's. A [RollCall]
// tells a node that cannot trust its disk where sealing stands. [Prefer] is the
// fork choice. The package has no I/O, clock or randomness of its own.
package sealing
