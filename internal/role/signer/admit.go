package signer

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/proviso"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// maxApplicants bounds both the requests not yet read and those not yet sealed.
	maxApplicants = 20_000
	// joinSlice is the requests verified between two turns for votes.
	joinSlice = 16
	// batchSize is the most admissions in one update. An admission waits for
	// company only while maxBatches updates or maxUnsealed machines are unsealed.
	// Every machine checks each update's signature, so only full ones go beyond maxBatches.
	batchSize   = 250
	maxBatches  = 2
	maxUnsealed = 1000
)

// Admitted is a machine's current credential, and the update that admitted it.
type Admitted struct {
	Credential *trust.Credential
	Update     trust.Hash
	Head       trust.Head
}

type joins struct {
	inbox      []func() // requests that are still to be verified
	byIdentity map[trust.PublicKey]*applicant
	waiting    []*applicant // verified, and in no update yet
	flushing   bool
	// unconfirmed have a depot's token, and wait for the next confirmation of the head.
	unconfirmed []*applicant
	confirming  bool
}

// An applicant is a machine whose proofs the signer has verified.
type applicant struct {
	trust.Admission
	grant   *trust.Grant // nil if it is signed by hand
	waiters []func(Admitted, error)
}

// Admit vouches for a machine by hand. It succeeds only if that machine then passes the gate under the application's name.
func (s *Signer) Admit(application trust.Application, done func(Admitted, error)) {
	s.later(done, func() {
		if err := application.Check(s.verifier, s.state().Network); err != nil {
			done(Admitted{}, err)
			return
		}
		s.apply(&applicant{Admission: trust.Admission{Application: application}}, nil, func(admitted Admitted, err error) {
			if err == nil {
				err = s.bearsOut(admitted.Credential, &application)
			}
			done(admitted, err)
		})
	})
}

// bearsOut says why a credential, which may be from an earlier admission of its identity, is not what an application asks for.
func (s *Signer) bearsOut(k *trust.Credential, application *trust.Application) error {
	if k.Subject != application.Subject {
		return fmt.Errorf("%w, as %q in %q; to rename a machine, revoke it and have it apply again", trust.ErrIdentityUsed, k.Name, k.Depot)
	}
	if err := s.state().Authority().Honours(k); err != nil {
		return fmt.Errorf("%w; `meshlock sign --again %s` lets it back in", err, k.Identity)
	}
	return s.Denials().Refuses(k)
}

func (s *Signer) receiveJoin(link node.Link, m *wire.Join) {
	refuse := func(err error) {
		reply := &wire.JoinReply{Tag: m.Tag}
		errors.As(err, &reply.Refusal) // any other error asks for a retry
		if reply.Refusal == trust.ErrIdentityUsed && s.hasGone(m.Request.Application.Identity) {
			ended := wire.EndedStatement(s.state().Network, m.Request.Application.Identity)
			node.Send(link, &wire.Ended{Tag: m.Tag, Issuer: s.cfg.Signing.Public(), Signature: s.cfg.Signing.Sign(ended)})
		}
		node.Send(link, reply)
	}
	done := func(admitted Admitted, err error) {
		if err != nil {
			refuse(err)
			return
		}
		s.AwaitSaved(admitted.Head.Height, func(err error) { // the machine has joined as soon as it hears
			if err != nil {
				refuse(err)
				return
			}
			node.Send(link, &wire.JoinReply{Tag: m.Tag, Credential: admitted.Credential, Update: admitted.Update, Head: admitted.Head})
			s.machines.Welcome(admitted.Credential.Address)
		})
	}
	if a := s.joins.byIdentity[m.Request.Application.Identity]; a != nil && a.Application == m.Request.Application {
		a.waiters = addWaiter(a.waiters, done) // a retry, which is not worth verifying again
		return
	}
	s.later(done, func() { s.join(&m.Request, done) })
}

// hasGone is false of a machine that is in the roster as a stand-in.
func (s *Signer) hasGone(identity trust.PublicKey) bool {
	m, err := s.ledger.Identified(identity)
	return s.fatal(err) == nil && m.End != nil
}

// later queues the checks of one request, so that a burst of them does not hold
// up votes or revocations.
func (s *Signer) later(done func(Admitted, error), check func()) {
	switch waiting := len(s.joins.inbox); {
	case waiting >= maxApplicants:
		done(Admitted{}, ErrBusy)
		return
	case waiting == 0:
		s.env.Post(s.readInbox)
	}
	s.joins.inbox = append(s.joins.inbox, check)
}

func (s *Signer) readInbox() {
	j := &s.joins
	n := min(len(j.inbox), joinSlice)
	for i := range n {
		j.inbox[i]()
	}
	clear(j.inbox[:n])
	if j.inbox = j.inbox[n:]; len(j.inbox) > 0 {
		s.env.Post(s.readInbox)
	}
	if len(j.inbox) == 0 || len(j.waiting) >= batchSize && s.roomToVouch() {
		s.flush()
	}
	s.confirmDepots()
}

// join checks a token and the machine's proof of its keys. Only the issuer
// admits on a token, because only its clock and its withdrawals count.
func (s *Signer) join(request *trust.JoinRequest, done func(Admitted, error)) {
	id, err := s.id()
	if err == nil && id != request.Grant.Issuer {
		err = errors.New("the token is another signer's")
	}
	if err == nil {
		err = s.state().CheckJoin(s.verifier, request)
	}
	if errors.Is(err, trust.ErrTokenForged) && !s.voter.Ready() {
		err = ErrBehind // it may name a recovery that is yet to come
	}
	if err != nil {
		done(Admitted{}, err)
		return
	}
	grant := &request.Grant
	admission := trust.Admission{Application: request.Application, Token: grant.Key, TokenUses: grant.Uses}
	s.applyInTime(&applicant{Admission: admission, grant: grant}, done)
}

// apply answers or queues a verified application. A machine that is in, or on
// its way in, is not refused for what has since become of its token.
func (s *Signer) apply(fresh *applicant, tokenErr error, done func(Admitted, error)) {
	j := &s.joins
	if k := s.ledger.Directory().ByIdentity(fresh.Identity); k != nil {
		done(s.admitted(k))
		return
	}
	switch a := j.byIdentity[fresh.Identity]; {
	case a != nil:
		a.waiters = addWaiter(a.waiters, done)
	case tokenErr != nil && !s.voter.Ready():
		done(Admitted{}, ErrBehind)
	case tokenErr != nil:
		done(Admitted{}, tokenErr)
	case len(j.byIdentity) >= maxApplicants:
		done(Admitted{}, ErrBusy)
	default:
		fresh.waiters, j.byIdentity[fresh.Identity] = append(fresh.waiters, done), fresh
		if fresh.hasDepotToken() {
			j.unconfirmed = append(j.unconfirmed, fresh)
		} else {
			j.waiting = append(j.waiting, fresh)
		}
	}
}

// admitted finds the first receipt of a machine that is already in.
func (s *Signer) admitted(k *trust.Credential) (Admitted, error) {
	receipt, err := s.ledger.Cause(k.Admitted, trust.KindAdmit, k.Identity)
	if errors.Is(err, ledger.ErrLost) {
		return Admitted{Credential: k, Head: s.state().Head()}, nil // the roster proves it all the same
	}
	return Admitted{k, receipt.Update, receipt.Head}, s.fatal(err)
}

func (s *Signer) answer(a *applicant, admitted Admitted, err error) {
	delete(s.joins.byIdentity, a.Identity)
	tell(a.waiters, admitted, err)
}

func (s *Signer) flushSoon() {
	if j := &s.joins; len(j.waiting) > 0 && !j.flushing {
		j.flushing = true
		s.env.Post(func() {
			j.flushing = false
			s.flush()
		})
	}
}

// flush puts waiting applicants into updates. Those that the log would refuse
// are refused here, so the holder of a token cannot fill the log with refusals.
func (s *Signer) flush() {
	stopped := s.mayVouch()
	if len(s.joins.waiting) == 0 || !s.voter.Ready() || s.recovering.bridge.Order() != nil || s.owesRecovery() || stopped == nil && !s.roomToVouch() {
		return
	}
	taken := takenBy(&s.sequences[trust.SequenceVouch])
	var batch, later []*applicant
	waiting := s.joins.waiting
	for len(waiting) > 0 && (stopped != nil || len(batch) > 0 || s.roomToVouch()) {
		a := waiting[0]
		if waiting = waiting[1:]; s.answerAtOnce(a, stopped) {
			continue
		}
		if !taken.add(&a.Admission, s.ledger.Directory().Token(a.Token).Uses) {
			later = append(later, a)
		} else if batch = append(batch, a); len(batch) == batchSize {
			s.admitBatch(batch)
			batch = nil
		}
	}
	s.joins.waiting = slices.Concat(later, waiting)
	s.admitBatch(batch)
}

func (s *Signer) roomToVouch() bool {
	jobs, machines := s.sequences[trust.SequenceVouch].jobs, 0
	for _, j := range jobs {
		machines += j.update.Items()
	}
	return (len(jobs) < maxBatches || len(s.joins.waiting) >= batchSize) && machines < maxUnsealed
}

// answerAtOnce answers an applicant whose fate needs no update.
func (s *Signer) answerAtOnce(a *applicant, stopped error) bool {
	directory := s.ledger.Directory()
	if k := directory.ByIdentity(a.Identity); k != nil {
		admitted, err := s.admitted(k)
		s.answer(a, admitted, err)
		return true
	}
	err := s.checkNewcomer(a)
	if a.grant != nil && s.tokenWithdrawn(a.grant) {
		err = trust.ErrTokenWithdrawn
	}
	if stopped != nil {
		err = stopped
	}
	if err != nil {
		s.answer(a, Admitted{}, err)
	}
	return err != nil
}

func (s *Signer) admitBatch(batch []*applicant) {
	if len(batch) == 0 {
		return
	}
	batch = depotTokensLast(batch)
	update := trust.Update{Kind: trust.KindAdmit, Admissions: make([]trust.Admission, len(batch))}
	for i, a := range batch {
		a.Vouch = s.cfg.Signing.Sign(a.VouchStatement(s.state().Network))
		update.Admissions[i] = a.Admission
	}
	update.Admissions = append(update.Admissions, s.provisos(batch)...)
	sealed := func(receipt ledger.Receipt, err error) {
		if errors.Is(err, proviso.ErrLapsed) { // each is judged again
			s.withdrawLapsed(&update)
			s.joins.waiting = slices.Concat(batch, s.joins.waiting)
			return
		}
		for i, a := range batch {
			switch k := s.ledger.Directory().ByIdentity(a.Identity); {
			case k != nil && err == nil && receipt.Outcomes[i].Refusal == 0:
				s.answer(a, Admitted{k, receipt.Update, receipt.Head}, nil)
			case s.answerAtOnce(a, err):
			default:
				s.answer(a, Admitted{}, receipt.Outcomes[i].Refusal)
			}
		}
	}
	if _, err := s.enqueue(update, sealed); err != nil {
		sealed(ledger.Receipt{}, err)
	}
}

// taken is what unsealed admissions will use up if they succeed. An applicant
// that wants the same waits to see whether they do.
type taken struct {
	names    map[string]bool
	nodeKeys map[trust.NodeKey]bool
	uses     map[trust.PublicKey]uint32
}

func takenBy(q *sequence) taken {
	t := taken{map[string]bool{}, map[trust.NodeKey]bool{}, map[trust.PublicKey]uint32{}}
	for _, j := range q.jobs {
		for i := range j.update.Admissions {
			t.add(&j.update.Admissions[i], 0)
		}
	}
	return t
}

func (t taken) add(a *trust.Admission, sealedUses uint32) bool {
	name, byToken := trust.FoldName(a.Name), a.Token != trust.PublicKey{}
	if t.names[name] || t.nodeKeys[a.NodeKey] || byToken && uint64(sealedUses)+uint64(t.uses[a.Token]) >= uint64(a.TokenUses) {
		return false
	}
	t.names[name], t.nodeKeys[a.NodeKey] = true, true
	t.uses[a.Token]++
	return true
}
