package admit

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

const (
	// MaxApplicants bounds both the requests not yet read and those not yet sealed.
	MaxApplicants = 20_000
	// joinSlice is the requests verified between two turns for votes.
	joinSlice = 16
	// joinPatience is how long an applicant waits for a quorum, before it is told to ask again.
	joinPatience = 30 * time.Second
)

// Admitted is a machine's current credential, and the update that admitted it.
type Admitted struct {
	Credential *trust.Credential
	Update     trust.Hash
	Head       trust.Head
}

// A Desk admits machines. A request goes from the inbox, where it is unverified, to the waiting list, and from there
// into a batch. An applicant is in byIdentity from its verification until it has its answer.
type Desk struct {
	cfg  *Config
	book *Book

	inbox      []func()
	byIdentity map[trust.PublicKey]*applicant
	waiting    []*applicant
	// flushing is set while a flush is posted.
	flushing bool
}

// NewDesk makes the desk that honours a book's tokens.
func NewDesk(book *Book) *Desk {
	return &Desk{cfg: &book.cfg, book: book, byIdentity: map[trust.PublicKey]*applicant{}}
}

// An applicant is a machine whose proofs the signer has verified.
type applicant struct {
	trust.Admission
	grant *trust.Grant // nil if it is signed by hand
	// proof is the token's signature of the application.
	proof   trust.Signature
	waiters []func(Admitted, error)
}

// Applicants counts the machines that wait for an answer.
func (d *Desk) Applicants() int { return len(d.inbox) + len(d.byIdentity) }

// Admit vouches for a machine by hand. It succeeds only if that machine then passes the gate under the application's name.
func (d *Desk) Admit(application trust.Application, tagNames []string, done func(Admitted, error)) {
	d.later(done, func() {
		tags, err := d.cfg.grantable(tagNames)
		if err := cmp.Or(application.Check(d.cfg.Verifier, d.cfg.head().Network), err); err != nil {
			done(Admitted{}, err)
			return
		}
		d.apply(&applicant{Admission: trust.Admission{Application: application, Tags: tags}}, nil, func(admitted Admitted, err error) {
			if err == nil {
				err = d.bearsOut(admitted.Credential, &application, tags)
			}
			done(admitted, err)
		})
	})
}

// bearsOut says why a credential, which may be from an earlier admission of its identity, is not what an application asks for.
func (d *Desk) bearsOut(k *trust.Credential, application *trust.Application, tags roster.Tags) error {
	if k.Subject != application.Subject {
		return fmt.Errorf("%w, as %q in %q; a signer can rename or move it", trust.ErrIdentityUsed, k.Name, k.Depot)
	}
	if has := d.cfg.head().Roster.Entry(k.Slot).Binding.Tags; !has.Contains(tags) {
		return fmt.Errorf("%w, without the tags %q; a signer can retag it", trust.ErrIdentityUsed, d.cfg.head().Settings().TagNames(tags.Without(has)))
	}
	if err := d.cfg.head().Authority().Honours(k); err != nil {
		return fmt.Errorf("%w; `meshlock sign --again %s` lets it back in", err, k.Identity)
	}
	if d.cfg.head().Roster.Entry(k.Slot).Standing.Suspended() {
		return fmt.Errorf("%w; `meshlock resume %s` lets it back in", trust.ErrSuspended, k.Identity)
	}
	return d.cfg.Signer.Denies(k)
}

// Join admits a machine on a token. An error that is no trust.Refusal asks the machine to try again.
func (d *Desk) Join(request *trust.JoinRequest, done func(Admitted, error)) {
	if a := d.byIdentity[request.Application.Identity]; a != nil && a.Application == request.Application {
		a.waiters = retry.Add(a.waiters, done) // a repeat, which is not worth verifying again
		return
	}
	d.later(done, func() { d.join(request, done) })
}

// later queues the checks of one request, so that a burst of them does not hold up votes or revocations.
func (d *Desk) later(done func(Admitted, error), check func()) {
	switch waiting := len(d.inbox); {
	case waiting >= MaxApplicants:
		done(Admitted{}, retry.ErrBusy)
		return
	case waiting == 0:
		d.cfg.Env.Post(d.readInbox)
	}
	d.inbox = append(d.inbox, check)
}

func (d *Desk) readInbox() {
	n := min(len(d.inbox), joinSlice)
	for i := range n {
		d.inbox[i]()
	}
	clear(d.inbox[:n])
	d.inbox = d.inbox[n:]
	if len(d.inbox) > 0 {
		d.cfg.Env.Post(d.readInbox)
	}
	if len(d.inbox) == 0 || len(d.waiting) >= BatchSize && d.roomToVouch() {
		d.flush()
	}
}

// join checks a token and the machine's proof of its keys.
func (d *Desk) join(request *trust.JoinRequest, done func(Admitted, error)) {
	id, err := d.cfg.Signer.ID()
	switch token, recorded := d.cfg.registry().Token(request.Grant.Key); {
	case err != nil:
	case id == request.Grant.Issuer:
		err = d.cfg.head().CheckJoin(d.cfg.Verifier, request)
	case recorded && d.cfg.head().SharesTokens():
		err = token.CheckJoin(d.cfg.Verifier, d.cfg.head().Network, request)
	default:
		err = errNotServed
	}
	if errors.Is(err, trust.ErrTokenForged) && !d.cfg.Signer.Ready() {
		err = retry.ErrBehind // it may name a recovery that is yet to come
	}
	if err != nil {
		done(Admitted{}, err)
		return
	}
	grant := &request.Grant
	fresh := &applicant{Admission: trust.Admission{Application: request.Application, Token: grant.Key, TokenUses: grant.Uses}, grant: grant, proof: request.Signature}
	if d.cfg.Ledger.Directory().ByIdentity(fresh.Identity) != nil || d.byIdentity[fresh.Identity] != nil {
		d.apply(fresh, nil, done)
		return
	}
	d.judge(grant, func(err error) {
		d.apply(fresh, err, done)
		d.FlushSoon()
	})
}

// judge says whether a token holds at a time that was learnt after the request came. Voters cannot judge a token that
// has no record, and a head that is behind may lack the record, so for such a token a quorum confirms the head too.
func (d *Desk) judge(grant *trust.Grant, done func(error)) {
	signer := d.cfg.Signer
	verdict := func(err error) {
		if err == nil {
			err = d.book.checkGrant(grant)
		}
		if errors.Is(err, errMigrating) && d.book.IsOwn(grant.Issuer) {
			d.book.migrateShown(grant, done)
			return
		}
		done(err)
	}
	_, unsure := signer.JudgingTime()
	if err := d.book.checkGrant(grant); unsure == nil && (errors.Is(err, trust.ErrTokenExpired) || d.book.withdrawn(grant.Key)) {
		done(err)
		return
	}
	signer.AwaitTime(joinPatience, func(err error) {
		if err != nil || d.cfg.registry().Find(grant.Key) != nil {
			verdict(err)
			return
		}
		signer.ConfirmHead(joinPatience, verdict)
	})
}

// apply answers or queues a verified application. A machine that is in, or on
// its way in, is not refused for what has since become of its token.
func (d *Desk) apply(fresh *applicant, tokenErr error, done func(Admitted, error)) {
	if k := d.cfg.Ledger.Directory().ByIdentity(fresh.Identity); k != nil {
		done(d.admitted(k))
		return
	}
	switch a := d.byIdentity[fresh.Identity]; {
	case a != nil:
		a.waiters = retry.Add(a.waiters, done)
	case tokenErr != nil && !d.cfg.Signer.Ready():
		done(Admitted{}, retry.ErrBehind)
	case tokenErr != nil:
		done(Admitted{}, tokenErr)
	case len(d.byIdentity) >= MaxApplicants:
		done(Admitted{}, retry.ErrBusy)
	default:
		fresh.waiters, d.byIdentity[fresh.Identity] = append(fresh.waiters, done), fresh
		d.waiting = append(d.waiting, fresh)
	}
}

// admitted finds the first receipt of a machine that is already in.
func (d *Desk) admitted(k *trust.Credential) (Admitted, error) {
	receipt, err := d.cfg.Ledger.Cause(k.Admitted, trust.KindAdmit, k.Identity)
	if errors.Is(err, ledger.ErrLost) {
		return Admitted{Credential: k, Head: d.cfg.head().Head()}, nil // the roster proves it all the same
	}
	return Admitted{k, receipt.Update, receipt.Head}, d.cfg.Signer.Fatal(err)
}

func (d *Desk) answer(a *applicant, admitted Admitted, err error) {
	delete(d.byIdentity, a.Identity)
	retry.Tell(a.waiters, admitted, err)
}
