package signer

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim/simtest"
)

// A promised is what the commands that succeeded have said of a token.
type promised struct {
	*trust.Token
	label string
	ended bool
}

// A bookRun does random commands on random signers, and gives signers old copies of their disks in between.
type bookRun struct {
	*cluster
	random  *rand.Rand
	tokens  []*promised
	permits []*admit.PermitInfo
	copies  [4][]*kvtest.Memory
}

func (r *bookRun) endWhere(ends func(*promised) bool) {
	for _, token := range r.tokens {
		token.ended = token.ended || ends(token)
	}
}

func (r *bookRun) step() {
	signer, depot, label := r.random.IntN(4), []string{"", "york", "leeds"}[r.random.IntN(3)], []string{"tills", "kiosks"}[r.random.IntN(2)]
	switch s := r.signers[signer]; r.random.IntN(10) {
	case 0, 1, 2:
		token := r.token(signer, TokenSpec{Uses: 99, Depot: depot, Label: label, Lifetime: time.Hour})
		r.tokens = append(r.tokens, &promised{Token: token, label: label})
	case 3:
		token := r.tokens[r.random.IntN(len(r.tokens))]
		r.withdraw(signer, token.Token).must()
		token.ended = true
	case 4:
		r.closeDepot(signer, "York").must()
		r.endWhere(func(t *promised) bool { return t.Grant.Depot == "york" })
	case 5:
		r.endSoFar(signer, admit.Withdrawal{Labels: []string{label}}).must()
		r.endWhere(func(t *promised) bool { return t.label == label })
	case 6:
		r.useAPermit(signer)
	case 7:
		r.stored(s)
		r.copies[signer] = append(r.copies[signer], s.db.Clone())
	default:
		s.restartWith(r.copies[signer][r.random.IntN(len(r.copies[signer]))].Clone())
		r.rest()
	}
}

// useAPermit withdraws one, or fetches with it. Each allows two machines a day.
func (r *bookRun) useAPermit(signer int) {
	p := r.permits[r.random.IntN(len(r.permits))]
	if r.random.IntN(4) == 0 {
		r.end(signer, admit.Withdrawal{Keys: []trust.PublicKey{p.Key}}).must()
		p.Withdrawn = true
		return
	}
	r.fetchWith(p)
}

func (r *bookRun) fetchWith(p *admit.PermitInfo) {
	fetched := r.fetch(int(p.Issuer), p.Key)
	if err := fetched.wait(); (err == nil) != (!p.Withdrawn && p.Spent < p.PerDay) || errors.Is(err, ErrBehind) {
		r.t.Fatalf("a fetch with %+v gave %v", p, err)
	} else if err == nil {
		p.Spent++
		r.tokens = append(r.tokens, &promised{Token: fetched.value.Token, label: p.Label})
	}
}

func (r *bookRun) check() {
	for _, p := range r.permits {
		r.fetchWith(p)
	}
	r.settle()
	for i, s := range r.signers {
		listed := map[trust.PublicKey]admit.TokenInfo{}
		for _, info := range s.Book().Tokens() {
			listed[info.Key] = info
		}
		for _, token := range r.tokens {
			if info := listed[token.Grant.Key]; info.Label != token.label || (info.Refusal != 0) != token.ended || len(listed) != len(r.tokens) {
				r.t.Fatalf("signer %d lists %d of %d tokens, and says %+v of one that has ended: %t", i, len(listed), len(r.tokens), info, token.ended)
			}
		}
		live := slices.DeleteFunc(slices.Clone(r.permits), func(p *admit.PermitInfo) bool { return p.Withdrawn })
		if !slices.EqualFunc(s.Book().Permits(), live, func(a admit.PermitInfo, b *admit.PermitInfo) bool { return a.Key == b.Key && a.Spent == b.Spent }) {
			r.t.Fatalf("signer %d lists the permits %+v", i, s.Book().Permits())
		}
	}
	for _, token := range r.tokens {
		r.want(r.joinNew(token.Token, cmp.Or(token.Grant.Depot, "york")).wait(), map[bool]error{true: trust.ErrTokenWithdrawn}[token.ended])
	}
}

// It is also the rest of G1: a token ends if and only if a command has named it, its label or its depot.
func TestG2EveryCommandThatSucceededStandsOnAnyOldDisk(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &bookRun{cluster: startCluster(t, trusttest.New(1, 4), seed), random: rand.New(rand.NewPCG(seed, 7))}
			for signer := range r.copies {
				r.copies[signer] = []*kvtest.Memory{kvtest.NewMemory()}
			}
			r.permits = []*admit.PermitInfo{new(r.permit(0, "tills", 2).must()), new(r.permit(1, "imaging", 2).must())}
			r.fetchWith(r.permits[0])
			for range 40 {
				r.step()
			}
			r.check()
		})
	}
}

func TestFetchesThatComeTogetherKeepToTheDailyLimit(t *testing.T) {
	c := newCluster(t, 4)
	p := c.permit(0, "imaging", 3).must()
	var fetches []*result[admit.Fetched]
	for range 8 {
		fetches = append(fetches, c.fetch(0, p.Key))
	}
	if granted := slices.DeleteFunc(fetches, func(f *result[admit.Fetched]) bool { return f.wait() != nil }); len(granted) != 3 {
		t.Errorf("%d fetches succeeded", len(granted))
	}
	c.settle()
	c.want(c.fetch(1, p.Key).wait(), admit.ErrNotPermitted)
	c.want(c.fetch(0, trust.PublicKey{1}).wait(), admit.ErrNoPermit)
	if err := c.permit(0, "imaging", 1).wait(); err == nil {
		t.Error("a signer has two permits with one label")
	}
}

func TestAFetchWithoutAQuorumSpendsNothing(t *testing.T) {
	c := newCluster(t, 4)
	p := c.permit(0, "imaging", 1).must()
	c.stopReplicas()
	c.want(c.fetch(0, p.Key).wait(), ErrBehind)
	c.startReplicas()
	c.rest()
	c.fetch(0, p.Key).must()
}

func TestATokenThatOnlyItsGrantProvesAdmitsNobody(t *testing.T) {
	c := newCluster(t, 4)
	grant := trust.Grant{Issuer: 1, Uses: 1, Expires: uint64(c.signers[1].env.Now().Add(time.Hour).Unix())}
	c.want(c.joinNew(c.head().NewToken(c.net.Signers[1].Signing, [32]byte{1}, grant), "york").wait(), trust.ErrTokenUnrecorded)
	if c.head().Height() > 0 {
		t.Error("the refusal was logged")
	}
}
