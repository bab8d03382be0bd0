package admit

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/retry"
)

const (
	// maxPermits bounds one signer's permits that have not been withdrawn.
	maxPermits = 1000
	day        = 24 * time.Hour
)

// ErrNoPermit reports a permit that the signer does not serve, or that has ended.
var ErrNoPermit = errors.New("no such permit: it was withdrawn, or is another signer's")

// A PermitSpec gives the limits of a permit.
type PermitSpec struct {
	Key trust.PublicKey
	// Label names the permit, and every token that it fetches.
	Label string
	// Scopes are what it may do. Zero stands for fetching tokens alone.
	Scopes trust.Scope
	// Depots are the only depots allowed, unless there are none.
	Depots []string
	// RevocationsPerDay caps the machines that it may ask to revoke in one UTC day.
	RevocationsPerDay uint32
	// PerDay caps the machines that one UTC day's tokens may admit.
	PerDay        uint32
	TokenLifetime time.Duration
	// Tags are the names of those of every token that it fetches.
	Tags []string
}

// PermitInfo describes a permit.
type PermitInfo struct {
	PermitSpec
	Issuer  trust.SignerID
	Expires time.Time
	// Height is that of its record.
	Height uint64
	Spending
	// Withdrawn says that this signer refuses it, and has yet to seal that.
	Withdrawn bool
	// Acceptors are the signers other than its issuer at which it may revoke and suspend. Accepted says that it may at this one.
	Acceptors []trust.SignerID
	Accepted  bool
}

// Signers lists the issuer and then the acceptors.
func (p *PermitInfo) Signers() []trust.SignerID {
	return append([]trust.SignerID{p.Issuer}, p.Acceptors...)
}

func (p *PermitInfo) record(tags roster.Tags) *trust.Permit {
	return &trust.Permit{
		Key: p.Key, Label: p.Label, Scopes: p.scopes(), Depots: p.Depots, MachinesPerDay: p.PerDay, RevocationsPerDay: p.RevocationsPerDay,
		TokenLifetime: uint64(min(p.TokenLifetime, MaxLifetime) / time.Second), Expires: seconds(p.Expires), Tags: trust.TagIDs(tags),
	}
}

// Spending counts the machines that the tokens of a permit's latest day may admit.
type Spending struct {
	Day   time.Time
	Spent uint32
}

// On returns the spending that counts at a time. A clock that goes back earns no new day.
func (s Spending) On(now time.Time) Spending {
	if s.Spent == 0 || now.Sub(s.Day) >= day {
		return Spending{Day: now.UTC().Truncate(day)}
	}
	return s
}

func (s Spending) after(batch *trust.TokenBatch) Spending {
	s = s.On(timeOf(batch.Issued))
	for i := range batch.Tokens {
		s.Spent += min(batch.Tokens[i].Uses, math.MaxUint32-s.Spent)
	}
	return s
}

// A permitIndex follows the ledger's records, so that no request has to read them all.
type permitIndex struct {
	read     int
	permits  []*trust.Logged
	spending map[trust.PublicKey]Spending
}

func (b *Book) indexPermits() *permitIndex {
	index, records := &b.permits, b.cfg.Ledger.Records()
	if index.spending == nil {
		index.spending = map[trust.PublicKey]Spending{}
	}
	for _, logged := range records[index.read:] {
		switch record := logged.Record.(type) {
		case *trust.Permit:
			index.permits, index.spending[record.Key] = append(index.permits, logged), b.oldSpending(record.Key)
		case *trust.TokenBatch:
			counted := record.Tokens[0].Key == spendingKey(record.Permit) && b.oldSpending(record.Permit).On(timeOf(record.Issued)).Spent >= record.Tokens[0].Uses
			if record.Permit != (trust.PublicKey{}) && !counted {
				index.spending[record.Permit] = index.spending[record.Permit].after(record)
			}
		}
	}
	index.read = len(records)
	return index
}

// Permits lists every signer's permits that the log has not ended. Expired ones stay until they are withdrawn.
func (b *Book) Permits() []PermitInfo {
	var list []PermitInfo
	for _, logged := range b.indexPermits().permits {
		if p, stands := b.describePermit(logged); stands {
			list = append(list, p)
		}
	}
	return append(list, b.unrecordedPermits()...)
}

func (b *Book) describePermit(logged *trust.Logged) (_ PermitInfo, stands bool) {
	record, isPermit := logged.Record.(*trust.Permit)
	if !isPermit || b.lapsed(logged, record.Key) || b.cfg.Ledger.Directory().Token(record.Key).Withdrawn || !b.cfg.head().Backs(logged.Signer) {
		return PermitInfo{}, false
	}
	p := PermitInfo{Issuer: logged.Signer, Expires: timeOf(record.Expires), Height: logged.Height, Withdrawn: b.withdrawn(record.Key)}
	p.PermitSpec = PermitSpec{Key: record.Key, Label: record.Label, Scopes: record.Scopes, Depots: record.Depots, PerDay: record.MachinesPerDay, RevocationsPerDay: record.RevocationsPerDay}
	p.TokenLifetime = time.Duration(min(record.TokenLifetime, uint64(MaxLifetime/time.Second))) * time.Second
	p.Tags = b.cfg.head().Settings().TagNames(trust.TagSet(record.Tags...))
	p.Spending, p.Acceptors = b.indexPermits().spending[record.Key], b.cfg.registry().Acceptors(record.Key)
	p.Accepted = b.IsOwn(p.Issuer) || slices.ContainsFunc(p.Acceptors, b.IsOwn)
	return p, true
}

// IsOwn reports whether an issuer is this signer.
func (b *Book) IsOwn(issuer trust.SignerID) bool {
	id, err := b.cfg.Signer.ID()
	return err == nil && id == issuer
}

// WithdrawnPermits lists the permits whose withdrawal is in the log, oldest first, with only their keys, labels and issuers.
func (b *Book) WithdrawnPermits() (list []PermitInfo) {
	for _, logged := range b.indexPermits().permits {
		if record := logged.Record.(*trust.Permit); b.cfg.Ledger.Directory().Token(record.Key).Withdrawn {
			list = append(list, PermitInfo{PermitSpec: PermitSpec{Key: record.Key, Label: record.Label}, Issuer: logged.Signer, Withdrawn: true})
		}
	}
	return list
}

// Fetched is a token that a permit's holder asked for.
type Fetched struct {
	Token   *trust.Token
	Label   string
	Receipt ledger.Receipt
	// Since says what has become of the token, if the request was a repeat.
	Since TokenInfo
}

// Fetch issues a token to the holder of a permit. A quorum confirms the head first, so the daily
// limit counts every earlier token, and a fetch that cannot be sealed spends nothing.
// Requests with the same idempotency key get the same token.
func (b *Book) Fetch(holder trust.PublicKey, wanted wire.TokenWanted, idempotency Idempotency, done func(Fetched, error)) {
	fail := func(err error) { done(Fetched{}, err) }
	if _, err := b.servedPermit(holder); errors.Is(err, ErrNoPermit) && b.knowsNoPermit(holder) {
		fail(err)
		return
	}
	b.confirm(func(err error) {
		if err == nil {
			_, err = b.servedPermit(holder)
		}
		if err != nil {
			fail(err)
			return
		}
		b.whenTimeIsKnown(fail, func() { b.spend(holder, wanted, b.seedOf(holder, idempotency), done) })
	})
}

// servedPermit finds a permit that this signer serves, with the spending of its unsealed tokens.
func (b *Book) servedPermit(holder trust.PublicKey) (PermitInfo, error) {
	id, err := b.cfg.Signer.ID()
	if err != nil {
		return PermitInfo{}, err
	}
	logged := b.cfg.registry().Find(holder)
	if logged == nil && slices.ContainsFunc(b.unrecordedPermits(), func(p PermitInfo) bool { return p.Key == holder && !p.Withdrawn }) {
		return PermitInfo{}, cmp.Or(b.cfg.Signer.RequireRecords(), retry.ErrBusy)
	} else if logged == nil {
		return PermitInfo{}, ErrNoPermit
	}
	p, stands := b.describePermit(logged)
	if !stands || p.Withdrawn || p.Issuer != id && !b.cfg.head().SharesTokens() {
		return PermitInfo{}, ErrNoPermit
	} else if p.Issuer != id && b.cfg.Signer.Suspects(p.Issuer) {
		return PermitInfo{}, NotPermitted("a proposal would remove the permit's issuer as stolen")
	}
	for _, u := range b.cfg.Signer.Unsealed() {
		if batch, isBatch := u.Record.(*trust.TokenBatch); isBatch && batch.Permit == holder {
			p.Spending = p.after(batch)
		}
	}
	return p, nil
}

func (b *Book) spend(holder trust.PublicKey, wanted wire.TokenWanted, seed *[32]byte, done func(Fetched, error)) {
	p, err := b.servedPermit(holder)
	repeated := err == nil && b.repeat(&p, wanted, seed, done)
	if repeated {
		return
	}
	now, unsure := b.cfg.Signer.JudgingTime()
	spec, refused := p.allow(wanted, now)
	if err := cmp.Or(err, unsure, refused); err != nil {
		done(Fetched{}, err)
		return
	}
	b.issue([]TokenSpec{spec}, holder, seed, func(tokens []*trust.Token, receipt ledger.Receipt, err error) {
		// The first answer is made as a repeat's is, so that the two are the same.
		repeated := (err == nil || errors.Is(err, trust.ErrRecorded)) && b.repeat(&p, wanted, seed, done)
		switch {
		case repeated:
		case errors.Is(err, trust.ErrPermitSpent):
			done(Fetched{}, NotPermitted("the permit allows %d machines a day, and other requests have just taken those", p.PerDay))
		case errors.Is(err, retry.ErrOvertaken):
			b.spend(holder, wanted, seed, done)
		case err != nil:
			done(Fetched{}, err)
		default:
			done(Fetched{Token: tokens[0], Label: p.Label, Receipt: receipt}, nil)
		}
	})
}

// allow holds a request to the permit's limits.
func (p *PermitInfo) allow(wanted wire.TokenWanted, now time.Time) (TokenSpec, error) {
	lifetime, spent := cmp.Or(time.Duration(wanted.Seconds)*time.Second, p.TokenLifetime), p.On(now).Spent
	depot, badDepot := p.tokenDepot(wanted.Depot)
	switch {
	case p.scopes()&trust.ScopeTokens == 0:
		return TokenSpec{}, NotPermitted("the permit may not fetch tokens")
	case !now.Before(p.Expires):
		return TokenSpec{}, errExpired
	case badDepot != nil:
		return TokenSpec{}, badDepot
	case lifetime > p.TokenLifetime:
		return TokenSpec{}, NotPermitted("the permit's tokens last at most %v", p.TokenLifetime)
	case wanted.Uses == 0 || uint64(spent)+uint64(wanted.Uses) > uint64(p.PerDay):
		return TokenSpec{}, NotPermitted("the permit allows %d machines a day, and today's tokens already admit %d", p.PerDay, spent)
	}
	return TokenSpec{Uses: wanted.Uses, Depot: depot, Lifetime: lifetime, Label: p.Label, Owner: wanted.Owner, Tags: p.Tags, Life: wanted.Life()}, nil
}
