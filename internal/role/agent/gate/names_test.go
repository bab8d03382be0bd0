package gate_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/role/agent/gate"
)

func TestA5ANameIsRightForItsViewOrUncertain(t *testing.T) {
	net := trusttest.New(1, 4)
	m := net.Enrol(0, "north", 3)[1]
	k := net.Credential(m)
	member := gate.Finding{Certain: true, Address: k.MeshAddress(), Name: k.NameHash()}
	absent := gate.Finding{Certain: true}
	expect := func(when string, v gate.View, want gate.Finding) {
		t.Helper()
		if byName, byHost := v.ByName(member.Name), v.ByHost(k.Host()); byName != want || byHost != want {
			t.Errorf("%s: %+v by name and %+v by address, want %+v", when, byName, byHost, want)
		}
	}
	expect("as a member", viewOf(net), member)
	behind := viewOf(net)
	behind.Floor = behind.Head.Height() + 1
	expect("below the floor", behind, gate.Finding{})

	v, suspension := viewOf(net), net.OrderSuspension(m)
	v.Denials.Add(v.Verifier, net.Denial(suspension))
	expect("before its suspension is sealed", v, absent)
	net.Commit(suspension)
	expect("while it is suspended", viewOf(net), absent)
	net.Commit(net.Approved(net.Resumption(m)))
	expect("once it is resumed", viewOf(net), member)

	net.Commit(net.Amendment(net.Relabel(m, "Other", "")))
	if got := viewOf(net).ByName(member.Name); got != absent {
		t.Errorf("its former name gives %+v", got)
	}
	member.Name = trust.NameHashOf("other")
	expect("under its new name", viewOf(net), member)

	v = viewOf(net)
	v.Denials.Add(v.Verifier, denialOf(net, 0, m))
	expect("before its revocation is sealed", v, absent)
	net.Commit(net.Revoke(0, m))
	expect("once it is revoked", viewOf(net), absent)
	behind, lockOff := viewOf(net), viewOf(net)
	behind.Floor, lockOff.LockOff = behind.Head.Height()+1, true
	expect("absent below the floor", behind, gate.Finding{})
	expect("absent while replicas may list it", lockOff, gate.Finding{})
}

func TestA5NoNameIsDeniedWhileSomeMachineIsUnbound(t *testing.T) {
	net := trusttest.New(1, 4, trusttest.FirstRules)
	k := net.Credential(net.Enrol(0, "north", 1)[0])
	if byName, byHost := viewOf(net).ByName(k.NameHash()), viewOf(net).ByHost(k.Host()); byName.Certain || byHost.Certain {
		t.Errorf("%+v by name, and %+v by address", byName, byHost)
	}
}

type viewSource struct {
	meshdns.Source
	view gate.View
}

func (viewSource) Takes(netip.Addr) bool { return false }

func (s viewSource) ByName(_ context.Context, name roster.NameHash) meshdns.Finding {
	return meshdns.Finding(s.view.ByName(name))
}

// BenchmarkANameAmong400000 asks for random names, in a roster whose shelves hold as many patches as they do on average.
func BenchmarkANameAmong400000(b *testing.B) {
	const machines = 400_000
	random, draft := rand.New(rand.NewPCG(1, 2)), roster.Roster{}.Edit()
	for slot := range uint32(machines) {
		draft.Set(slot, roster.Entry{Depot: 1, Address: netip.MustParseAddrPort("192.0.2.1:1"),
			Binding: roster.Binding{Host: roster.SlotHost(slot), Name: trust.NameHashOf(fmt.Sprint("till-", slot))}})
	}
	draft = draft.Finish().Edit()
	for range machines / 100 {
		slot := random.Uint32N(machines)
		rotated := draft.Entry(slot)
		rotated.Fingerprint[0]++
		draft.Set(slot, rotated)
	}
	head := &trust.Sight{Trail: trusttest.New(1, 4).State.Trail, Known: draft.Finish().Part()}
	v := gate.View{Head: head, Denials: blocklist.New(head)}
	v.ByName(roster.NameHash{}) // which builds the index

	server, at := meshdns.NewServer(viewSource{view: v}, meshdns.Host{}), netip.MustParseAddrPort("127.0.53.1:5353")
	defer server.Close()
	trusttest.Must(0, server.Listen(at))
	conn := trusttest.Must(dns.Dial("udp", at.String()))
	defer conn.Close()
	inView := func(name string) string { return v.ByName(trust.NameHashOf(name)).Address.String() }
	overUDP := func(name string) string {
		trusttest.Must(0, conn.WriteMsg(new(dns.Msg).SetQuestion(meshdns.NameOf(name)+".", dns.TypeA)))
		return dns.Field(trusttest.Must(conn.ReadMsg()).Answer[0], 1)
	}
	run := func(title, prefix string, resolve func(string) string) {
		b.Run(title, func(b *testing.B) {
			var took []time.Duration
			for b.Loop() {
				slot, began := random.Uint32N(machines), time.Now()
				got := resolve(fmt.Sprint(prefix, slot))
				took = append(took, time.Since(began))
				if (got == trust.HostAddress(roster.SlotHost(slot)).String()) != (prefix == "till-") {
					b.Fatalf("%s%d is at %s", prefix, slot, got)
				}
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "µs-median")
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "µs-p99")
		})
	}
	run("member", "till-", inView)
	run("nobody", "nobody-", inView)
	run("udp", "till-", overUDP)
}
