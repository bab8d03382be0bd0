// Package trusttest builds real signed logs for tests. It holds every key of a
// network and seals blocks without running the sealing protocol. Its keys come
// from a seed, and it panics where a test could not go on.
package trusttest

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
)

// SignerKeys are one signer's private keys.
type SignerKeys struct{ Signing, Sealing trust.PrivateKey }

// A Network is a log with all its keys.
type Network struct {
	ID       trust.Hash
	Genesis  trust.Checkpoint
	Signers  []SignerKeys
	Replicas []trust.PrivateKey
	Secret   trust.Secret

	State     *trust.State
	Directory *trust.Directory
	// Blocks holds the log with every seal; Blocks[0] has height 1.
	Blocks   []trust.SealedBlock
	Verifier *trust.Verifier
	Entropy  *rand.ChaCha8
	// Clock, if set, dates the blocks. Without it they are a second apart, and a node that gets them more slowly goes stale.
	Clock func() time.Time

	machines uint32
	holds    []*trust.Hold
	// lastTags has the tags with which machines have gone.
	lastTags map[trust.PublicKey]trust.Tagging
}

// New starts a network of one-vote signers and three replicas, at 127.0.1.1 to
// 127.0.1.3 on port 7400. Each edit may change the first authority.
func New(seed uint64, signers int, edits ...func(*trust.Authority)) *Network {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	n := &Network{Verifier: new(trust.Verifier), Entropy: rand.NewChaCha8(key)}
	n.Secret = n.random()
	authority := trust.Authority{Policy: trust.DefaultPolicy(), Disablements: []trust.Hash{n.Secret.Hash()}}
	for range signers {
		authority.Signers = append(authority.Signers, n.NewSigner())
	}
	for i := range 3 {
		n.Replicas = append(n.Replicas, trust.GenerateKey(n.Entropy))
		authority.Coordinators = append(authority.Coordinators, trust.Coordinator{Address: fmt.Sprintf("127.0.1.%d:7400", i+1), Key: n.Replicas[i].Public()})
	}
	for _, edit := range edits {
		edit(&authority)
	}
	n.Genesis = Must(trust.NewGenesis(authority, 0))
	n.ID = n.Genesis.Header.Hash()
	n.State = n.Begin()
	n.Directory = trust.NewDirectory(n.State, n.sealed)
	return n
}

// FirstRules is the edit that starts a network as releases up to 0.8.0 did.
func FirstRules(a *trust.Authority) { a.Policy.Rules = 1 }

// ThirdRules is the edit that starts a network as 0.9.0 and 0.9.1 did.
func ThirdRules(a *trust.Authority) { a.Policy.Rules = trust.RulesRecords }

// Switch returns the approved change to the newest version of the rules.
func (n *Network) Switch() trust.Update { return n.SwitchTo(trust.Rules) }

// SwitchTo returns the approved change to a version of the rules.
func (n *Network) SwitchTo(rules uint32) trust.Update {
	return n.Change(func(c *trust.Change) { c.Authority.Policy.Rules = rules })
}

// Set returns an approved change, made by editing the settings.
func (n *Network) Set(edit func(*trust.Settings)) trust.Update {
	return n.Change(func(c *trust.Change) {
		c.Settings = n.State.Summary.NextSettings()
		edit(c.Settings)
	})
}

// Record returns a signer's next update, which holds a record.
func (n *Network) Record(signer trust.SignerID, r trust.Record) trust.Update {
	return n.Sign(signer, trust.NewRecord(r))
}

func (n *Network) sealed(h trust.Head) bool {
	return h.Height <= n.State.Height() && n.HeadAt(h.Height) == h
}

// Must returns value, or panics with err.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (n *Network) random() [32]byte { return trust.GenerateKey(n.Entropy).Seed() }

// Begin returns the state at the genesis.
func (n *Network) Begin() *trust.State { return Must(trust.Begin(n.ID, n.Genesis, nil)) }

// HeadAt returns the head at a height of the log.
func (n *Network) HeadAt(height uint64) trust.Head {
	if height == 0 {
		return trust.Head{Hash: n.ID}
	}
	return n.Blocks[height-1].Head()
}

// NewSigner makes the keys of the next SignerID, to be added to an authority.
func (n *Network) NewSigner() trust.Signer {
	keys := SignerKeys{trust.GenerateKey(n.Entropy), trust.GenerateKey(n.Entropy)}
	n.Signers = append(n.Signers, keys)
	return trust.Signer{Name: fmt.Sprintf("signer-%d", len(n.Signers)-1), Votes: 1, SigningKey: keys.Signing.Public(), SealingKey: keys.Sealing.Public()}
}

// Quorum signs a statement with the fewest sealing keys that make a quorum.
func (n *Network) Quorum(s trust.Statement) []trust.Vote {
	var votes []trust.Vote
	authority, weight := n.State.Authority(), 0
	for _, id := range authority.ActiveIDs() {
		if weight < authority.Quorum() && authority.Weight(id) > 0 {
			weight += authority.Weight(id)
			votes = append(votes, trust.Vote{Signer: id, Signature: n.Signers[id].Sealing.Sign(s)})
		}
	}
	return votes
}

// Approve signs a statement with just enough signing keys, the newest first.
func (n *Network) Approve(s trust.Statement) []trust.Vote {
	var approvals []trust.Vote
	ids := n.State.Authority().ActiveIDs()
	for _, id := range ids[len(ids)-n.State.Authority().Approvals():] {
		approvals = append(approvals, trust.Vote{Signer: id, Signature: n.Signers[id].Signing.Sign(s)})
	}
	return approvals
}

// Propose builds the next block without adding it to the log.
func (n *Network) Propose(updates ...trust.Update) (*trust.Proposal, error) {
	return n.ProposeWith(trust.Annex{}, updates...)
}

// ProposeWith is Propose for a block with an annex.
func (n *Network) ProposeWith(annex trust.Annex, updates ...trust.Update) (*trust.Proposal, error) {
	b := trust.NewBuilder(n.State, n.Directory, n.Verifier)
	if err := b.SetAnnex(annex); err != nil {
		return nil, err
	}
	for i := range updates {
		if _, err := b.Add(&updates[i]); err != nil {
			return nil, err
		}
	}
	if n.Clock != nil {
		return b.Finish(uint64(n.Clock().UnixMilli())), nil
	}
	return b.Finish(1000 * (n.State.Height() + 1)), nil
}

// Seal returns a seal of a block by the current signers, in round 0.
func (n *Network) Seal(block *trust.Block) trust.Certificate {
	return trust.Certificate{Votes: n.Quorum(trust.CommitStatement(n.ID, block.Head(), 0))}
}

// Commit adds one block of updates to the log.
func (n *Network) Commit(updates ...trust.Update) trust.Applied {
	return n.CommitWith(trust.Annex{}, updates...)
}

// CommitWith is Commit for a block with an annex.
func (n *Network) CommitWith(annex trust.Annex, updates ...trust.Update) trust.Applied {
	proposal := Must(n.ProposeWith(annex, updates...))
	next, applied := proposal.Adopt(n.Seal(&proposal.Block))
	n.State, n.Blocks = next, append(n.Blocks, applied[0].SealedBlock)
	n.noteTags(applied[0].Effects)
	if n.Directory.Record(applied[0].Effects); applied[0].Recovery != nil {
		n.Directory = trust.RecoveredDirectory(next, n.sealed)
	}
	return applied[0]
}

// Sign makes an update the next of its signer's sequence.
func (n *Network) Sign(signer trust.SignerID, u trust.Update) trust.Update {
	sequence, _ := u.Kind.Sequence()
	u.Hashed = n.State.Authority().HasTickets()
	u.Sign(n.ID, signer, n.State.Summary.Tallies[signer].Sequences[sequence], n.Signers[signer].Signing)
	return u
}

// A Machine is one machine's private keys and first application.
type Machine struct {
	Identity trust.PrivateKey
	// NodeSecret is the WireGuard private key that was made last.
	NodeSecret  [32]byte
	Application trust.Application
}

func (n *Network) newNodeKey(m *Machine) trust.NodeKey {
	m.NodeSecret = n.random()
	return trust.NodeKey(Must(ecdh.X25519().NewPrivateKey(m.NodeSecret[:])).PublicKey().Bytes())
}

// NewMachine makes a machine with its own name, and an address from 127.1.0.0 up.
func (n *Network) NewMachine(depot string) *Machine {
	m, i := &Machine{Identity: trust.GenerateKey(n.Entropy)}, n.machines
	n.machines++
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + i>>16), byte(i >> 8), byte(i)}), 7410)
	m.Application = trust.NewApplication(n.ID, m.Identity, fmt.Sprintf("machine-%d", i), depot, n.newNodeKey(m), address)
	return m
}

// Credential returns a machine's current credential, or nil.
func (n *Network) Credential(m *Machine) *trust.Credential {
	return n.Directory.ByIdentity(m.Identity.Public())
}

// Admit returns the update by which a signer admits machines by hand.
func (n *Network) Admit(signer trust.SignerID, machines ...*Machine) trust.Update {
	u := trust.Update{Kind: trust.KindAdmit}
	for _, m := range machines {
		vouch := n.Signers[signer].Signing.Sign(m.Application.VouchStatement(n.ID))
		u.Admissions = append(u.Admissions, trust.Admission{Application: m.Application, Vouch: vouch})
	}
	return n.Sign(signer, u)
}

// Enrol makes machines and commits their admission.
func (n *Network) Enrol(signer trust.SignerID, depot string, count int) []*Machine {
	machines := make([]*Machine, count)
	for i := range machines {
		machines[i] = n.NewMachine(depot)
	}
	for from := 0; from < count; from += trust.MaxItems {
		n.Commit(n.Admit(signer, machines[from:min(count, from+trust.MaxItems)]...))
	}
	return machines
}

// Rotate returns a machine's next rotation, and replaces its NodeSecret.
func (n *Network) Rotate(m *Machine) trust.Update {
	k := n.Credential(m)
	return trust.NewRotation(n.ID, m.Identity, k.Target(), k.Generation+1, n.newNodeKey(m), k.Address)
}

// Leave returns a machine's departure.
func (n *Network) Leave(m *Machine) trust.Update {
	return trust.NewLeave(n.ID, m.Identity, n.Credential(m).Target())
}

// Revoke returns one signer's revocation of machines. Under version 4 of the rules that is a hold of one machine, on the oldest ticket.
func (n *Network) Revoke(signer trust.SignerID, machines ...*Machine) trust.Update {
	if n.State.Authority().HasTickets() {
		if len(machines) != 1 {
			panic("a hold names one machine; use Order")
		}
		if h := n.openHold(signer, n.Credential(machines[0]).Target()); h != nil {
			return h.Update(nil)
		}
		return n.Hold(signer, 0, machines[0]).Update(nil)
	}
	u := trust.Update{Kind: trust.KindRevoke}
	for _, m := range machines {
		u.Targets = append(u.Targets, n.Credential(m).Target())
	}
	return n.Sign(signer, u)
}

// Revouch returns a signer's new vouch for a machine.
func (n *Network) Revouch(signer trust.SignerID, m *Machine) trust.Revouch {
	k := n.Credential(m)
	return trust.Revouch{Machine: k.Target(), Voucher: signer, Vouch: n.Signers[signer].Signing.Sign(k.VouchStatement(n.ID))}
}

// Change returns an approved change, made by editing the next authority.
func (n *Network) Change(edit func(*trust.Change)) trust.Update {
	change := &trust.Change{Authority: n.State.Authority().Next()}
	edit(change)
	if n.State.Authority().HasTickets() {
		return n.Approved(change)
	}
	return trust.Update{Kind: trust.KindChange, Change: change, Approvals: n.Approve(change.Statement(n.ID))}
}

// Recover returns an approved recovery from the head.
func (n *Network) Recover() trust.Update {
	return n.Change(func(c *trust.Change) { *c = *trust.NewRecovery(&n.State.Trail) })
}

// Remove returns the approved removal of a signer.
func (n *Network) Remove(signer, successor trust.SignerID, cutOff uint64, stolen bool, revouches ...trust.Revouch) trust.Update {
	return n.Change(func(c *trust.Change) {
		removed := &c.Authority.Signers[signer]
		removed.HandOver = &trust.HandOver{Successor: successor, CutOff: n.HeadAt(cutOff), Stolen: stolen}
		removed.HandOver.Signature = n.Signers[successor].Signing.Sign(removed.HandOver.Statement(n.ID, removed.SigningKey))
		c.Revouches = revouches
	})
}
