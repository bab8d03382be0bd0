package service

import (
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/selection"
)

// A life is what really became of one machine.
type life struct {
	*trusttest.Machine
	credential *trust.Credential
	// identities are its own and those of its stand-ins, and heights those of the blocks about it that the server has.
	identities []trust.PublicKey
	heights    []uint64
	gone       bool
}

// A history makes a log at random, in which machines take each other's names, addresses and keys, and blocks are lost.
type history struct {
	*world
	random *rand.Rand
	lives  []*life
	texts  []string
	losing bool
}

func (h *history) log(l *life, u trust.Update) {
	if h.losing {
		h.Commit(u)
	} else {
		h.commit(u)
		l.heights = append(l.heights, h.State.Height())
	}
	if !l.gone {
		l.credential = h.Credential(l.Machine)
		h.saw(l, l.credential)
	}
}

func (h *history) saw(l *life, k *trust.Credential) {
	l.identities = append(l.identities, k.Identity)
	h.texts = append(h.texts, k.Name, k.MeshAddress().String(), k.Identity.String(), k.Identity.String()[:16],
		k.NodeKey.String(), strings.ToUpper(k.NodeKey.String()[:9]), base64.StdEncoding.EncodeToString(k.Identity[:]))
}

func (h *history) admit() {
	name := []string{"laptop", "Ren\u00e9", "Rene\u0301", h.texts[h.random.IntN(len(h.texts))]}[min(3, h.random.IntN(6))]
	if trust.CheckName(name) != nil || strings.HasPrefix(name, "unknown") || slices.ContainsFunc(h.lives, func(l *life) bool { return !l.gone && l.credential.HasName(name) }) {
		name = fmt.Sprint("till", len(h.lives))
	}
	l := &life{Machine: h.named(name)}
	if len(h.lives) > 0 && h.random.IntN(3) == 0 {
		copied := trust.NodeKey(h.lives[len(h.lives)-1].Identity.Public())
		l.Application = trust.NewApplication(h.ID, l.Identity, name, "leeds", copied, l.Application.Address)
	}
	h.lives = append(h.lives, l)
	h.log(l, h.Admit(0, l.Machine))
}

func (h *history) step() {
	in := slices.DeleteFunc(slices.Clone(h.lives), func(l *life) bool { return l.gone })
	if len(in) == 0 || h.random.IntN(5) < 2 {
		h.admit()
		return
	}
	l := in[h.random.IntN(len(in))]
	switch held := h.Directory.Slot(l.credential.Slot); {
	case h.random.IntN(2) == 0:
		l.gone = true
		h.log(l, h.Approved(trust.NewRevocation([]trust.Target{held.Target()})))
	case held.StandsIn():
		h.log(l, trust.NewRestoration(h.State.Summary.Recovered(), l.credential))
	default:
		h.log(l, h.Rotate(l.Machine))
	}
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{world: newWorld(t, seed), random: rand.New(rand.NewPCG(seed, 0)), texts: []string{"LAPTOP"}}
	if seed%2 == 0 {
		h.commit(h.Set(func(s *trust.Settings) { s.Binds = true }))
	}
	for recoveries := seed % 3; ; recoveries-- {
		for range 10 {
			h.step()
		}
		if h.losing = true; recoveries == 0 {
			return h
		}
		for range 4 {
			h.step()
		}
		h.recover()
		h.losing = false
		for _, l := range h.lives {
			if !l.gone {
				h.saw(l, h.Directory.Slot(l.credential.Slot))
			}
		}
	}
}

func (h *history) owner(identity trust.PublicKey) *life {
	return h.lives[slices.IndexFunc(h.lives, func(l *life) bool { return slices.Contains(l.identities, identity) })]
}

// audited returns the machine that `audit --machine` answers for, or nil.
func (h *history) audited(whole *audit.Result, text string) *life {
	switch in, gone, _ := trusttest.Must(whole.Revisit(h.t.Context(), h.export(), audit.PointFor(math.MaxUint64, text))).Find(text); {
	case in != nil:
		return h.owner(in.Identity)
	case len(gone) > 0:
		return h.owner(gone[len(gone)-1].Machine.Identity)
	}
	return nil
}

// checkEvents expects all those of the machine that is meant, and others only of holders of the same name or address.
func (h *history) checkEvents(text string, meant *life, ambiguous bool) {
	var heights []uint64
	err := h.service.Events(h.t.Context(), control.EventQuery{Machine: text}, func(events []control.Event) error {
		for _, e := range slices.DeleteFunc(events, func(e control.Event) bool { return e.Kind == "gap" }) {
			if l := h.owner(e.Identity); l == meant {
				heights = append(heights, e.Height)
			} else if !l.credential.HasName(text) && e.MeshIP.String() != text && e.Name != text {
				h.t.Errorf("%+q gives another machine's event, %+v", text, e)
			}
		}
		return nil
	})
	if (err != nil) != ambiguous || meant != nil && !slices.Equal(heights, meant.heights) {
		h.t.Errorf("%+q gives events at %v and the error %v", text, heights, err)
	}
}

// Show is `show`, `relay` and the API, Resolve is `why`, and Events is `log` and the API's stream.
func TestEveryCommandMeansTheSameMachineByATextOrRefuses(t *testing.T) {
	found, refused := 0, 0
	for seed := range uint64(6) {
		h := newHistory(t, seed)
		whole := trusttest.Must(audit.Verify(t.Context(), h.export(), h.ID, audit.Point{Height: math.MaxUint64}))
		for _, text := range slices.Compact(slices.Sorted(slices.Values(h.texts))) {
			var meant, why, revoked *life
			if shown, err := h.service.Show(t.Context(), text); err == nil {
				meant = h.owner(shown.Identity)
				found++
			}
			spelling, end := trusttest.Must(h.service.Resolve(t.Context(), text)).Meaning(text)
			if end.Machine != nil {
				why = h.owner(end.Machine.Identity)
			} else if end.Ambiguous {
				refused++
			}
			order := Order{Machines: selection.Of(text), DryRun: true, Confirm: func([]control.Machine) error { return nil }}
			if plan, err := h.service.Carry(t.Context(), order); err == nil {
				revoked = h.owner(append(plan.Machines, plan.AlreadyGone...)[0].Identity)
			}
			if audited := h.audited(whole, text); why != meant || audited != meant && meant != nil || revoked != meant && end.Doubt == "" || end.Ambiguous && audited != nil {
				t.Errorf("seed %d: %+q is %p to show, %p to why, %p to revoke and %p to audit: %+v", seed, text, meant, why, revoked, audited, end)
			}
			if slices.ContainsFunc(h.lives, func(l *life) bool { return l.Identity.Public().String() == text && l != meant && !l.gone }) && meant != nil && end.Doubt == "" {
				t.Errorf("seed %d: the identity %s means another machine", seed, text)
			}
			h.checkEvents(spelling, meant, end.Ambiguous)
		}
	}
	if found == 0 || refused == 0 {
		t.Errorf("%d texts meant a machine, and %d meant several", found, refused)
	}
}

func TestANameThatHasGoneIsCalledRevokedOnlyAtAConfirmedHead(t *testing.T) {
	w := newWorld(t, 1)
	m := w.named("laptop")
	w.commit(w.Admit(0, m))
	w.commit(w.Revoke(1, m))
	w.noQuorum = true
	for text, needsQuorum := range map[string]bool{"laptop": true, "100.64.0.1": true, m.Identity.Public().String(): false} {
		if _, err := w.service.Progress(t.Context(), control.Revoke, text); strings.Contains(fmt.Sprint(err), "no quorum") != needsQuorum {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestARelayIsRecognisedWhileItIsUnknown(t *testing.T) {
	w := newWorld(t, 1)
	hub := w.named("hub")
	w.commit(w.Admit(0, w.named("web"), hub))
	w.commit(w.Set(func(s *trust.Settings) {
		s.Relays = []trust.Relay{{Machine: w.Credential(hub).Target(), Addresses: []netip.AddrPort{netip.MustParseAddrPort("203.0.113.9:7413")}}}
	}))
	w.Commit(w.Rotate(hub))
	w.recover()
	for _, name := range []string{"web", "hub"} {
		shown := trusttest.Must(w.service.Show(t.Context(), name))
		if is := query.Authority(&w.State.Sight).Relays[0].Is(&shown.Machine); is != (name == "hub") {
			t.Errorf("%s, which is %s, is the relay: %v", name, shown.State, is)
		}
	}
}
