package signer

import (
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/role/signer/amend"
	"meshlock/internal/role/signer/approve"
	"meshlock/internal/role/signer/doubt"
	"meshlock/internal/role/signer/draft"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/rollout"
	"meshlock/internal/role/signer/shelf"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/role/signer/view"
	"meshlock/internal/role/signer/vote"
)

// The parts' errors that callers tell apart.
var (
	ErrBusy           = retry.ErrBusy
	ErrBehind         = retry.ErrBehind
	ErrReleased       = revoke.ErrReleased
	ErrOverruled      = revoke.ErrOverruled
	ErrSignAgain      = revoke.ErrSignAgain
	ErrUnsealed       = view.ErrUnsealed
	ErrNotRevoked     = view.ErrNotRevoked
	ErrThiefsVouch    = view.ErrThiefsVouch
	ErrNothingToDo    = draft.ErrNothingToDo
	ErrUntimed        = draft.ErrUntimed
	ErrNoProposal     = shelf.ErrNoProposal
	ErrStopped        = approve.ErrStopped
	ErrNothingLost    = approve.ErrNothingLost
	ErrCancelled      = approve.ErrCancelled
	ErrTooFewUpgraded = rollout.ErrTooFewUpgraded
	ErrOvertaken      = approve.ErrOvertaken
	ErrIncomplete     = doubt.ErrIncomplete
)

// A Draft asks for a proposal.
type Draft = draft.Draft

// A Wish says what tags, name or depot a machine is to have.
type Wish = amend.Wish

// A Review is a verified proposal, and what this signer's log adds to it.
type Review = approve.Review

// A Motive says why machines are acted on, for whom, and at which permit's request.
type Motive = motive.Motive

// A Past is what a signer knows of its log apart from its store.
type Past = vote.Past

// A Farewell is what a signer knew when it stopped.
type Farewell = vote.Farewell

// LastVoteKey is the row of Config.DB that is best kept apart from the others.
const LastVoteKey = vote.LastVoteKey

// Farewell is for a signer that has stopped. It returns the zero Farewell if the signer may have lost state.
func (s *Signer) Farewell() Farewell { return s.sealer.Farewell() }

// EndWait lets the signer go on without the machines' answers, until it next starts.
func (s *Signer) EndWait() { s.sealer.EndWait() }

// Survey asks machines in every depot for their heads. It changes nothing.
func (s *Signer) Survey(done func(startup.Survey)) { s.sealer.Survey(done) }

// ConfirmHead calls done once the head holds every block that was sealed before the call, or with ErrBehind.
func (s *Signer) ConfirmHead(patience time.Duration, done func(error)) {
	s.sealer.ConfirmHead(patience, done)
}

// AwaitSaved calls done once a majority of replicas has stored the ledger up to a height.
func (s *Signer) AwaitSaved(height uint64, done func(error)) { s.outbox.AwaitSaved(height, done) }

// Ledger returns the signer's copy of the log, to read.
func (s *Signer) Ledger() *ledger.Ledger { return s.ledger.Ledger }

// Storage says how far the signer's writes have reached the disk. No method waits for
// that, so a caller that reports something as kept does.
func (s *Signer) Storage() *ledger.Live { return s.ledger }

// Feed returns the signer's feed, for its alarms and freshness.
func (s *Signer) Feed() *feed.Feed { return s.feed }

// Bulletins returns what the machines have said of themselves, to read.
func (s *Signer) Bulletins() *bulletin.Exchange { return s.bulletins }

// Stamps returns the signer's store of stamps, to read.
func (s *Signer) Stamps() *stampbook.Book { return s.stamps }

// Denials returns those that the signer holds, to read.
func (s *Signer) Denials() *blocklist.List { return s.view.Denials() }

// Review verifies a proposal and does nothing with it.
func (s *Signer) Review(p *proposal.Proposal) (Review, error) { return s.approver.Review(p) }

// Approve adds this signer's approval, and then does as Import does.
func (s *Signer) Approve(p *proposal.Proposal) (Review, error) { return s.approver.Approve(p) }

// Import keeps a proposal's approvals and sends them to the other signers. If there are enough, it submits the proposal.
func (s *Signer) Import(p *proposal.Proposal) (Review, error) { return s.approver.Import(p) }

// Submit imports a proposal that has enough approvals, and waits until it is in force.
func (s *Signer) Submit(p *proposal.Proposal, done func(ledger.Receipt, error)) {
	s.approver.Submit(p, done)
}

// Discard takes a proposal off this signer's list, and calls done once the log has taken its approval back, or it is too late for that.
func (s *Signer) Discard(p *proposal.Proposal, done func(error)) { s.approver.Discard(p, done) }

// Proposals lists those that the log has yet to settle, the oldest first.
func (s *Signer) Proposals() []Review { return s.approver.Proposals() }

// FindProposal returns the one proposal, held or lately settled, whose ID starts with a prefix.
func (s *Signer) FindProposal(prefix string) (*proposal.Proposal, error) { return s.shelf.Find(prefix) }

// Proposer returns who proposed an approved update, if this signer knows. Any goroutine may call it.
func (s *Signer) Proposer(u *trust.Update) (id trust.SignerID, known bool) {
	return s.shelf.Proposer(u)
}
