package meshdns

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// fewMachines has three members at 100.64.0.7 to 9, and cannot spell the last one's name.
// It cannot tell about "unsure", and never answers about "stuck".
type fewMachines struct{}

var members = []string{"WMS", "web1.example.com", "com"}

func member(i int) Finding {
	return Finding{Certain: true, Address: trust.HostAddress(roster.Host(7 + i)), Name: trust.NameHashOf(members[i])}
}

func (fewMachines) ByName(ctx context.Context, name roster.NameHash) Finding {
	if i := slices.IndexFunc(members, func(m string) bool { return trust.NameHashOf(m) == name }); i >= 0 {
		return member(i)
	}
	switch name {
	case trust.NameHashOf("stuck"):
		<-ctx.Done()
		fallthrough
	case trust.NameHashOf("unsure"):
		return Finding{}
	}
	return Finding{Certain: true}
}

func (fewMachines) ByAddress(_ context.Context, address netip.Addr) (Finding, string) {
	switch i := int(address.As4()[3]) - 7; i {
	case 0, 1:
		return member(i), members[i]
	case 2:
		return member(i), ""
	default:
		return Finding{Certain: i > 0}, ""
	}
}

func (fewMachines) Takes(address netip.Addr) bool { return trust.MeshPrefix.Contains(address) }

const passedOn, timeout = -1, 2 * time.Second

var questions = []struct {
	name   string
	kind   uint16
	rcode  int
	answer string
}{
	{"wms.mesh.internal.", dns.TypeA, dns.RcodeSuccess, "100.64.0.7"},
	{"WmS.Mesh.INTERNAL.", dns.TypeANY, dns.RcodeSuccess, "100.64.0.7"},
	{"Web1.example.com.mesh.internal.", dns.TypeA, dns.RcodeSuccess, "100.64.0.8"},
	{hashedName(trust.NameHashOf("com")) + ".", dns.TypeA, dns.RcodeSuccess, "100.64.0.9"},
	{"wms.mesh.internal.", dns.TypeAAAA, dns.RcodeSuccess, ""},
	{"mesh.internal.", dns.TypeA, dns.RcodeSuccess, ""},
	{"mesh.internal.", dns.TypeSOA, dns.RcodeSuccess, "mesh.internal."},
	{"mesh.internal.", dns.TypeAXFR, dns.RcodeRefused, ""},
	{"nobody.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"www.wms.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"wms.mesh.internal.corp.example.", dns.TypeA, dns.RcodeNameError, ""},
	{`web1\.example.com.mesh.internal.`, dns.TypeA, dns.RcodeNameError, ""},
	{"unsure.mesh.internal.", dns.TypeAAAA, dns.RcodeServerFailure, ""},
	{"wms.short.mesh.internal.", dns.TypeA, dns.RcodeSuccess, "100.64.0.7"},
	{"unsure.short.mesh.internal.", dns.TypeA, dns.RcodeServerFailure, ""},
	{"printer.short.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"web1.example.com.short.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"com.short.mesh.internal.", dns.TypeA, dns.RcodeNameError, ""},
	{"r1.mesh.internal.corp.example.", dns.TypeA, passedOn, ""},
	{"www.mesh.internal.example.com.", dns.TypeA, passedOn, ""},
	{"wms.mesh.internal.example.com.", dns.TypeA, dns.RcodeNameError, ""},
	{"wms.", dns.TypeA, passedOn, ""},
	{"7.0.64.100.in-addr.arpa.", dns.TypePTR, dns.RcodeSuccess, "wms.mesh.internal."},
	{"9.0.64.100.in-addr.arpa.", dns.TypePTR, dns.RcodeSuccess, hashedName(trust.NameHashOf("com")) + "."},
	{"10.0.64.100.in-addr.arpa.", dns.TypePTR, dns.RcodeNameError, ""},
	{"1.0.64.100.in-addr.arpa.", dns.TypePTR, dns.RcodeServerFailure, ""},
	{"1.2.0.100.in-addr.arpa.", dns.TypePTR, passedOn, ""},
	{"printer.", dns.TypeA, passedOn, ""},
	{"com.", dns.TypeDS, passedOn, ""},
	{"web1.example.com.", dns.TypeA, passedOn, ""},
	{`wms\.mesh.internal.`, dns.TypeA, passedOn, ""},
	{".", dns.TypeNS, passedOn, ""},
}

func newServer(t testing.TB, resolvers ...netip.AddrPort) *Server {
	s := NewServer(fewMachines{}, Host{Resolvers: func() []netip.AddrPort { return resolvers }, Timeout: func() time.Duration { return timeout }, Dial: new(net.Dialer).DialContext})
	s.SetSearch(Search{Domains: []string{"corp.example"}, Spared: []string{"r1.mesh.internal.corp.example", "com"}})
	t.Cleanup(s.Close)
	return s
}

func TestEachQuestionGetsItsAnswerAndNoneMayBeCached(t *testing.T) {
	for _, q := range questions {
		reply, answer := newServer(t).answer(new(dns.Msg).SetQuestion(q.name, q.kind)), ""
		if reply == nil {
			reply = &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: passedOn}}
		}
		for _, record := range reply.Answer {
			answer += dns.Field(record, 1)
		}
		if reply.Rcode != q.rcode || answer != q.answer {
			t.Errorf("%s: want %d and %q, got %d and %q", q.name, q.rcode, q.answer, reply.Rcode, answer)
		}
		for _, record := range append(reply.Answer, reply.Ns...) {
			if record.Header().Ttl != 0 {
				t.Errorf("%s may be cached", record)
			}
		}
	}
}

func TestAMeshNameThatHasFailedIsDeniedWithAnyDomainAdded(t *testing.T) {
	s := newServer(t)
	for _, name := range []string{"gone.mesh.internal.", "gone.mesh.internal.apps.example."} {
		if reply := s.answer(new(dns.Msg).SetQuestion(name, dns.TypeA)); reply == nil || reply.Rcode != dns.RcodeNameError {
			t.Errorf("%s: %v", name, reply)
		}
	}
}

func TestAStandInRefusesOnlyMeshNames(t *testing.T) {
	for name, refused := range map[string]bool{
		"WMS.mesh.internal.": true, "wms.mesh.internal.corp.example.": true,
		"r1.mesh.internal.corp.example.": false, "wms.": false, "7.0.64.100.in-addr.arpa.": false, ".": false,
	} {
		if reply := newServer(t).refuseMeshNames(new(dns.Msg).SetQuestion(name, dns.TypeA)); (reply != nil) != refused || refused && len(reply.Answer) > 0 {
			t.Errorf("%s: %v", name, reply)
		}
	}
}

func TestAnAgentThatIsStuckGivesATemporaryFailure(t *testing.T) {
	if reply := newServer(t).answer(new(dns.Msg).SetQuestion("stuck.mesh.internal.", dns.TypeA)); reply.Rcode != dns.RcodeServerFailure {
		t.Error(reply)
	}
}

func FuzzQuery(f *testing.F) {
	for _, q := range questions {
		f.Add(packed(new(dns.Msg).SetQuestion(q.name, q.kind).SetEdns0(4096, true)))
	}
	server := newServer(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		query := queryIn(data)
		if query == nil || len(query.Question) != 1 {
			return
		}
		name, reply := trust.FoldName(query.Question[0].Name), server.answer(query)
		if reply == nil {
			if dns.IsSubDomain(Domain+".", name) {
				t.Fatalf("%s was passed on", name)
			}
			return
		}
		if packed, err := reply.Pack(); err != nil || len(packed) > dns.MinMsgSize || reply.Id != query.Id {
			t.Fatalf("%d bytes, %v:\n%s", len(packed), err, reply)
		}
		labels, _ := CutDomain(name)
		for _, record := range reply.Answer {
			if _, is := record.(*dns.A); is && !strings.HasPrefix(labels, hashedPrefix) && !slices.Contains([]string{"wms", "web1.example.com", "com", "wms.short"}, labels) {
				t.Fatalf("a name that nobody has got the answer %s", record)
			}
		}
	})
}

// A DNS name that leads back to its own machine's hash is no other machine's, since the log keeps those hashes apart.
func FuzzLabel(f *testing.F) {
	label, _ := CutDomain(NameOf("Till 7"))
	for _, name := range []string{"WMS", "Till 7", "till_7", "till.7", "a..b", "a.", "-a", "büro", "wpad", "a.short", "a.mesh.internal", label, strings.ToUpper(label), strings.Repeat("a", 63)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if trust.CheckName(name) != nil {
			return
		}
		labels, inDomain := CutDomain(NameOf(name))
		_, wellFormed := dns.IsDomainName(NameOf(name))
		if hash, valid := HashOf(labels); !inDomain || !valid || !wellFormed || hash != trust.NameHashOf(name) || labels == "wpad" {
			t.Fatalf("%q has the labels %q, which do not lead to it", name, labels)
		}
	})
}
