package meshdns

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

var wms = netip.MustParseAddr("100.64.0.7")

// oneMachine has the member wms, cannot tell about "unsure", and never answers about "stuck".
type oneMachine struct{}

func (oneMachine) AddressOf(ctx context.Context, name roster.NameHash) (netip.Addr, error) {
	switch name {
	case trust.NameHashOf("wms"):
		return wms, nil
	case trust.NameHashOf("unsure"):
		return netip.Addr{}, errors.New("catching up")
	case trust.NameHashOf("stuck"):
		<-ctx.Done()
		return netip.Addr{}, ctx.Err()
	}
	return netip.Addr{}, trust.ErrNoSuchMachine
}

func (oneMachine) NameAt(_ context.Context, address netip.Addr) (string, error) {
	if address != wms {
		return "", errors.New("not met")
	}
	return "WMS", nil
}

var questions = []struct {
	name   string
	kind   uint16
	rcode  int
	answer string
}{
	{"wms.mesh.internal.", dns.TypeA, dns.RcodeSuccess, "100.64.0.7"},
	{"WmS.Mesh.INTERNAL.", dns.TypeANY, dns.RcodeSuccess, "100.64.0.7"},
	{"wms.mesh.internal.", dns.TypeAAAA, dns.RcodeSuccess, ""},
	{"wms.mesh.internal.", dns.TypeHTTPS, dns.RcodeSuccess, ""},
	{"mesh.internal.", dns.TypeA, dns.RcodeSuccess, ""},
	{"mesh.internal.", dns.TypeSOA, dns.RcodeSuccess, "mesh.internal."},
	{"nobody.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"www.wms.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"unsure.mesh.internal.", dns.TypeAAAA, dns.RcodeServerFailure, ""},
	{"7.0.64.100.in-addr.arpa.", dns.TypePTR, dns.RcodeSuccess, "wms.mesh.internal."},
	{"8.0.64.100.in-addr.arpa.", dns.TypePTR, dns.RcodeServerFailure, ""},
	{"1.2.0.192.in-addr.arpa.", dns.TypePTR, dns.RcodeRefused, ""},
	{"example.com.", dns.TypeA, dns.RcodeRefused, ""},
	{`wms\.mesh.internal.`, dns.TypeA, dns.RcodeRefused, ""},
	{"mesh.internal.", dns.TypeAXFR, dns.RcodeRefused, ""},
	{".", dns.TypeNS, dns.RcodeRefused, ""},
}

func TestEachQuestionGetsItsAnswerAndNoneMayBeCached(t *testing.T) {
	for _, q := range questions {
		reply, answer := NewServer(oneMachine{}).answer(new(dns.Msg).SetQuestion(q.name, q.kind)), ""
		for _, record := range reply.Answer {
			answer += dns.Field(record, 1)
		}
		if reply.Rcode != q.rcode || answer != q.answer {
			t.Errorf("want %s and %q, got\n%s", dns.RcodeToString[q.rcode], q.answer, reply)
		}
		for _, record := range append(reply.Answer, reply.Ns...) {
			if record.Header().Ttl != 0 {
				t.Errorf("%s may be cached", record)
			}
		}
	}
}

func TestAnAgentThatIsStuckGivesATemporaryFailure(t *testing.T) {
	t.Parallel()
	if reply := NewServer(oneMachine{}).answer(new(dns.Msg).SetQuestion("stuck.mesh.internal.", dns.TypeA)); reply.Rcode != dns.RcodeServerFailure {
		t.Error(reply)
	}
}

func FuzzQuery(f *testing.F) {
	for _, q := range questions {
		packed, _ := new(dns.Msg).SetQuestion(q.name, q.kind).SetEdns0(4096, true).Pack()
		f.Add(packed)
	}
	server := NewServer(oneMachine{})
	f.Fuzz(func(t *testing.T, data []byte) {
		query := new(dns.Msg)
		if query.Unpack(data) != nil {
			return
		}
		reply := server.answer(query)
		if packed, err := reply.Pack(); err != nil || len(packed) > dns.MinMsgSize || reply.Id != query.Id {
			t.Fatalf("%d bytes, %v:\n%s", len(packed), err, reply)
		}
		for _, record := range reply.Answer {
			if name := strings.ToLower(record.Header().Name); name != "mesh.internal." && name != "wms.mesh.internal." && name != "7.0.64.100.in-addr.arpa." {
				t.Fatalf("a name that nobody has got the answer %s", record)
			}
		}
	})
}

// A label that leads back to its own name's hash is no other machine's, since the log keeps those hashes apart.
func FuzzLabel(f *testing.F) {
	label, _ := CutDomain(NameOf("Till 7"))
	for _, name := range []string{"wms", "WMS", "Till 7", "till-7", "till.7", "-a", "a-", "büro", "localhost", label, strings.ToUpper(label), strings.Repeat("a", 63)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if trust.CheckName(name) != nil {
			return
		}
		label, inDomain := CutDomain(NameOf(name))
		if hash, valid := hashOf(label); !inDomain || !valid || hash != trust.NameHashOf(name) || dns.CountLabel(label) != 1 {
			t.Fatalf("%q has the label %q, which does not lead to it", name, label)
		}
	})
}
