// Package approve is the part of a signer that makes decisions together with other signers.
//
// A change of the authority, a recovery, a release and a revocation beyond one signer's budget each take a proposal that
// enough signers approve. Signers mail proposals and approvals to each other, and each verifies them against its own log.
// A proposal goes through these states:
//
//	drafted   It is written from the head, so that the same request gives the same proposal on every signer.
//	held      It is verified and stored, with at least one approval. A signer may still take its approval back.
//	enacted   It has enough approvals. Its denials have gone out to the fleet, and its update to the replicas.
//	settled   The log has done what it asks, or has sealed another change for the same epoch.
//
// A signer approves without its operator only what the network needs in order to stay consistent: what machines
// already enforce and the log can no longer take, a recovery that it had approved before, and epochs for the log's upkeep.
//
//	draft.go, removal.go, cutoff.go, revouch.go, adoption.go, recovery.go   writing a proposal
//	proposals.go, review.go, takeback.go, proposers.go, guests.go           holding, showing and discarding it
//	enact.go, denials.go                                                    putting it into force
//	renewal.go, voided.go, epochs.go                                        approving unasked
//
// An [Approver] holds no private key. Like the signer, it is a reactor: every method but Proposer must be called from the Env's callbacks.
package approve

import (
	"errors"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/migrate"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/notes"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

// ErrStopped means that the signer vouches for no more machines.
var ErrStopped = errors.New("the signer has stopped admitting, because its removal is proposed")

// The rows of this package in the signer's store.
const (
	proposalPrefix   = "Sp" // by digest: a held proposal
	proposerPrefix   = "So" // by batch of machines: the signer that proposed to revoke it
	cutOffPrefix     = "Sc" // by signer: the cut-off of a removal that was voided
	ownDiscardPrefix = "SD" // by the approval's hash: a discard that this signer has made
)

func rowKey(prefix string, id [32]byte) []byte { return append([]byte(prefix), id[:]...) }

// Key signs the three things that proposals need.
type Key interface {
	Approve(statement trust.Statement, generation uint32) trust.Signature
	HandOver(h *trust.HandOver, removed trust.PublicKey) trust.Signature
	Vouch(machine *trust.Subject) trust.Signature
}

// Standing says whether the signer's log is whole. Package vote knows, and describes the methods.
type Standing interface {
	Sound() bool
	LacksBlocks() bool
	AmongMissing(height uint64) bool
	VoidedRecovery() *trust.Update
	Starters() []trust.SignerID
}

// Config is what an Approver needs of its signer.
type Config struct {
	Key      Key
	Standing Standing
	Outbox   *outbox.Outbox
	// Stamps find a stolen signer's cut-off from a time.
	Stamps *stampbook.Book
	// Bridge carries out an approved recovery. FollowRecovery is called whenever an order may have got all its approvals.
	Bridge         *recovery.Bridge
	FollowRecovery func()
	// RequireRecords fails until the network has switched to the rules that have records.
	RequireRecords func() error
	// AdmittedByAdopters lists the machines that other signers admitted on the tokens that a signer issued above a height.
	AdmittedByAdopters func(issuer trust.SignerID, above uint64) ([]ledger.Machine, error)
	// WithMotive checks the motive of a revocation, calls propose, and logs the motive.
	WithMotive func(targets []trust.Target, motive notes.Motive, propose func() error) error
}

// An Approver holds one signer's open proposals and their approvals.
type Approver struct {
	env  node.Env
	view *view.View
	mail *mail.Office
	cfg  Config

	proposals []*held // oldest first
	// concluded are the latest proposals that the log settled, kept so that their IDs can still be asked about.
	concluded []*held
	// arrivals holds the order in which proposals came to each other signer, as it last said.
	arrivals map[trust.SignerID][]wire.Holding
	// backed is the order to end the wait for machines that this signer's operator has proposed, approved or imported during this run.
	backed trust.Hash
	// incomplete is the last recovery that the operator could not approve because it leaves out names.
	// The signer's own recovery carries its names too, so that its proposer can approve that one.
	incomplete *trust.Change
	discards   discards
	renewals   renewals
	drains     []*drain
	// owesDrained is set while the proposer of the signer's removal awaits its last vouch.
	owesDrained bool
}

// New returns an Approver that holds nothing until Load.
func New(v *view.View, office *mail.Office, cfg Config) *Approver {
	return &Approver{
		env: v.Env, view: v, mail: office, cfg: cfg,
		arrivals: map[trust.SignerID][]wire.Holding{}, renewals: renewals{verified: map[trust.Revouch]bool{}},
	}
}

// Load reads the proposals and discards in the signer's store.
func (ap *Approver) Load() error {
	if err := ap.loadDiscards(); err != nil {
		return err
	}
	var pardons kv.Batch
	if err := migrate.DropPardons(ap.view.Ledger.Disk, &pardons); err != nil {
		return err
	}
	ap.view.Ledger.Disk.Put(&pardons)
	return ap.loadProposals()
}

// Held returns a copy of each proposal that the log has yet to settle, the oldest first. Unlike Proposals, it includes the discarded ones.
func (ap *Approver) Held() []*proposal.Proposal {
	copies := make([]*proposal.Proposal, len(ap.proposals))
	for i, h := range ap.proposals {
		copies[i] = h.copy()
	}
	return copies
}
