// Package rollout follows the upgrade of a network's servers, as one signer sees it.
//
// A network that an older release founded goes on under its old rules while its servers are upgraded one at a time. Each server
// says which release it runs. Approvers then switch the rules, once enough servers know the new ones to go on sealing.
//
// What servers say decides only whether this signer proposes and submits that switch. A minority that lies or stays silent cannot
// delay it. A replica that claims to be upgraded and is not can stop the log until it is.
package rollout

import (
	"errors"
	"fmt"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/view"
)

// ErrTooFewUpgraded refuses a switch after which nothing could be sealed and stored.
var ErrTooFewUpgraded = errors.New("the switch needs a quorum of upgraded signers, and a majority of upgraded replicas")

// A Tracker holds the last word of each server that has been heard.
type Tracker struct {
	view *view.View
	key  trust.PrivateKey
	// said is indexed by a signer's sealing key or a replica's key.
	said map[trust.PublicKey]wire.Running
	// answered has the last nonce for which each signer has signed its word.
	answered map[trust.SignerID]trust.Hash
}

// New returns the tracker of a signer that has a sealing key, and runs a release.
func New(v *view.View, sealing trust.PrivateKey, release wire.Release) *Tracker {
	said := map[trust.PublicKey]wire.Running{v.SealingKey: {Release: release, Rules: trust.Rules}}
	return &Tracker{view: v, key: sealing, said: said, answered: map[trust.SignerID]trust.Hash{}}
}

// Greet tells a replica this signer's release. The replica counts as unheard until it tells its own on that link.
func (t *Tracker) Greet(replica node.Link) {
	delete(t.said, replica.Peer())
	node.Send(replica, new(t.said[t.view.SealingKey]))
}

// NoteReplica takes a replica's word.
func (t *Tracker) NoteReplica(replica node.Link, word *wire.Running) { t.said[replica.Peer()] = *word }

// Answer signs this signer's word for another signer's nonce.
func (t *Tracker) Answer(nonce trust.Hash) *wire.Running {
	word := t.said[t.view.SealingKey]
	word.Signature = t.key.Sign(word.Statement(t.view.Head().Network, nonce))
	return &word
}

// NoteSigner takes another signer's word, if it is signed for this signer's current nonce.
func (t *Tracker) NoteSigner(sender trust.SignerID, word *wire.Running, nonce trust.Hash) {
	head, vote := t.view.Head(), trust.Vote{Signer: sender, Signature: word.Signature}
	if t.answered[sender] != nonce && head.Authority().CheckVote(t.view.Verifier, word.Statement(head.Network, nonce), vote) == nil {
		t.answered[sender], t.said[head.Authority().Signers[sender].SealingKey] = nonce, *word
	}
}

// Releases returns the release of each server that has been heard.
func (t *Tracker) Releases() map[trust.PublicKey]wire.Release {
	releases := make(map[trust.PublicKey]wire.Release, len(t.said))
	for server, word := range t.said {
		releases[server] = word.Release
	}
	return releases
}

// A count is how far the servers of an authority have come.
type count struct {
	// votes and replicas count those that know the newest rules, and old names the other replicas and voters.
	votes, replicas int
	old             []string
}

func (t *Tracker) count(authority *trust.Authority) (c count) {
	upgraded := func(name string, key trust.PublicKey) bool {
		word, heard := t.said[key]
		if !heard {
			c.old = append(c.old, name+" (not heard)")
		} else if word.Rules < trust.Rules {
			c.old = append(c.old, fmt.Sprintf("%s (%v)", name, word.Release))
		}
		return word.Rules >= trust.Rules
	}
	for _, id := range authority.ActiveIDs() {
		if signer := &authority.Signers[id]; authority.Weight(id) > 0 && upgraded("signer "+signer.Name, signer.SealingKey) {
			c.votes += authority.Weight(id)
		}
	}
	for _, replica := range authority.Coordinators {
		if upgraded("replica "+replica.Address, replica.Key) {
			c.replicas++
		}
	}
	return c
}

func (c count) String() string {
	if len(c.old) == 0 {
		return "every server is upgraded"
	}
	return "these servers are still to be upgraded: " + strings.Join(c.old, ", ")
}

// Progress says which servers are still old. It is empty once the network has switched.
func (t *Tracker) Progress() string {
	if authority := t.view.Head().Authority(); !authority.HasTickets() {
		return t.count(authority).String()
	}
	return ""
}

// CheckSwitch refuses a change to an authority, if that is the switch and too few of its servers know the new rules.
func (t *Tracker) CheckSwitch(next *trust.Authority) error {
	if t.view.Head().Authority().HasTickets() || !next.HasTickets() {
		return nil
	}
	if c := t.count(next); c.votes < next.Quorum() || 2*c.replicas <= len(next.Coordinators) {
		return fmt.Errorf("%w; %v", ErrTooFewUpgraded, c)
	}
	return nil
}

// CheckOldChange refuses any change before the switch that can wait for it. Under the old rules an approval is
// taken back by a discard, which this release does not read. No discard ever held back a recovery or a stolen key's removal.
// After the switch it refuses only to end the support for old agents too early.
func (t *Tracker) CheckOldChange(p *proposal.Proposal) error {
	change := p.Change()
	if change != nil && change.Settings != nil && change.Settings.OldAgentsEnded && !p.Summary().Extension.Settings.OldAgentsEnded {
		return t.checkNoOldSigner(&change.Authority)
	}
	if change == nil || change.Authority.HasTickets() || p.EndsWait() || change.RemovesStolen(p.Authority()) {
		return nil
	}
	return t.Explain(proposal.ErrNeedsSwitch)
}

// checkNoOldSigner keeps the old form of denials alive while a signer knows no other. No node would take its revocations.
func (t *Tracker) checkNoOldSigner(next *trust.Authority) error {
	for _, id := range next.ActiveIDs() {
		if word, heard := t.said[next.Signers[id].SealingKey]; heard && word.Rules < trust.RulesTickets {
			return fmt.Errorf("%w: signer %s runs %v, and could no longer revoke; upgrade it or remove it first", trust.ErrBadAuthority, next.Signers[id].Name, word.Release)
		}
	}
	return nil
}

// Explain adds the servers that are still old to a refusal for want of the switch. It returns any other error as it is.
func (t *Tracker) Explain(err error) error {
	if progress := t.Progress(); errors.Is(err, proposal.ErrNeedsSwitch) && progress != "" {
		return fmt.Errorf("%w; %s", err, progress)
	}
	return err
}

// RequireRecords refuses what needs the log's records, in a network of 0.8.0 or older that has yet to switch.
func (t *Tracker) RequireRecords() error {
	if t.view.Head().Authority().HasRecords() {
		return nil
	}
	return t.Explain(proposal.ErrNeedsSwitch)
}
