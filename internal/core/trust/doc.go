// Package trust is the pure core of meshlock: its signed formats and the rules
// that give them meaning. It has no I/O, clock or randomness, and replicas,
// signers and machines all run it.
//
// A network starts from a genesis that names an [Authority]: the signers and
// their policy. Every later change is an [Update]. A [Builder] orders updates
// into a [Block], whose header carries the hash of the state that results. A
// block counts only once a quorum of signers has sealed it.
//
// A [State] is one verified head. There are three ways to get one, and each
// checks everything that it is given: [Begin] from the genesis, [State.Replay]
// from sealed blocks, and [Trail.Follow] with [Trail.Complete], which skip from
// checkpoint to checkpoint and take the roster as pages.
//
// The state holds only a fingerprint of each machine's [Credential]. A machine
// keeps its own credential and shows it to peers, who put it through
// [State.Gate].
//
// Replicas and signers also keep a [Directory] of whole credentials, for the
// rules that machines leave to the seal.
//
// One signer blocks a machine by a [Hold] on one of its [Tickets]. Anything more takes
// approvals of a [Mandate], which count in one epoch. A [Denial] is either of those
// on its way to the log, and nodes enforce it before it is sealed.
//
// A quorum's ballots on an [Ending] end machines whose time is up, or that stay away.
//
// Approvers set the tags, their granters and the access rules, in the [Settings]. A machine gets its tags at its
// admission, and an [Amendment] changes them, its name or its depot.
//
// The files whose names begin with "old" have the rules of versions 1 to 3, by which earlier blocks replay.
// They are frozen: a change to what they accept would strand a stored log.
package trust
