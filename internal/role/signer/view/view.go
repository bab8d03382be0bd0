// Package view is what every part of a signer may know: its copy of the log, the denials that it holds, and who it is.
//
// A [View] holds no private key and no unfinished work, so a part that has only a View can sign nothing and cannot
// reach another part. Its methods answer the two questions that all parts ask: which signer is this, and what does
// the log call this machine? The second is hard only after a recovery. A machine whose admission was in the lost
// blocks is then listed as a stand-in until its credential turns up, so one machine may go by two targets.
package view

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/signer/retry"
)

// A View is one signer's knowledge. Its fields are set as the signer starts, and do not change.
type View struct {
	Env      node.Env
	Verifier *trust.Verifier
	// Ledger is the signer's verified copy of the log, and Disk has its other rows.
	Ledger *ledger.Live
	Disk   *kv.Writer
	// Feed brings the blocks, and holds the denials.
	Feed *feed.Feed
	// SigningKey and SealingKey are the signer's public keys.
	SigningKey, SealingKey trust.PublicKey
	// Replicas returns the open links to replicas.
	Replicas func() []node.Link
	// Ready reports whether the signer has caught up with the log, and so votes.
	Ready func() bool
	// WithoutStolenTags takes from the tags of a machine that has gone those which a stolen signer gave, and a rename has hidden.
	WithoutStolenTags func(ledger.Machine, trust.Tagging) trust.Tagging

	dismissed bool
}

// Head returns the state after the last block that the signer has verified.
func (v *View) Head() *trust.State { return v.Ledger.State() }

// Denials returns the denials that the signer holds.
func (v *View) Denials() *blocklist.List { return v.Feed.Blocklist() }

// Furthest returns the head by which machines judge a denial. It is above Head only while the blocks between are lost.
func (v *View) Furthest() *trust.State { return v.Feed.Furthest() }

// TrailAt returns the log's trail at the opening of an epoch up to the furthest one, or of an earlier epoch if that one was lost.
func (v *View) TrailAt(epoch uint32) *trust.Trail {
	head := v.Head()
	if epoch > head.Authority().Epoch {
		head = v.Furthest()
	}
	return new(head.Back(head.OpeningOf(epoch).Header.Height))
}

// NoteLaterHead finds out that the signer was removed while it was away. It is not sent the block that says so.
func (v *View) NoteLaterHead(head *trust.Trail, _ *roster.Proof) {
	if id, found := head.Authority().Find(v.SigningKey); found && head.Authority().Active(id) == nil {
		v.dismissed = true
	}
}

// Dismissed reports whether a later head than the signer's own has removed it.
func (v *View) Dismissed() bool { return v.dismissed }

// ID returns the signer's number, or ErrNotSigner if its head has yet to add it
// or has removed it.
func (v *View) ID() (trust.SignerID, error) {
	authority := v.Head().Authority()
	id, found := authority.Find(v.SigningKey)
	switch {
	case found && authority.Active(id) != nil && !v.dismissed:
		return id, nil
	case !found && !v.Ready():
		return 0, fmt.Errorf("%w, and its head does not list it as a signer", retry.ErrBehind)
	}
	return 0, trust.ErrNotSigner
}

// Fatal ends the signer if err is a failure of its storage, and returns err.
func (v *View) Fatal(err error) error {
	if err != nil && !errors.Is(err, ledger.ErrLost) {
		err = fmt.Errorf("the signer's storage: %w", err)
		v.Env.Fail(err)
	}
	return err
}

// Number returns the signer's number, even if it has been removed.
func (v *View) Number() (trust.SignerID, bool) {
	return v.Head().Authority().Find(v.SigningKey)
}

// IsOwn reports whether a number is this signer's.
func (v *View) IsOwn(id trust.SignerID) bool {
	own, known := v.Number()
	return known && id == own
}

// Trails reports whether a replica has told of blocks that the signer lacks. Those may hold discards.
func (v *View) Trails(replica node.Link) bool { return v.Feed.HeightOf(replica) > v.Head().Height() }

// TrailsMost is Trails for most of the replicas, so that one of them cannot hold the signer up.
func (v *View) TrailsMost() bool {
	links := v.Replicas()
	return 2*len(slices.DeleteFunc(slices.Clone(links), v.Trails)) < len(links)
}
