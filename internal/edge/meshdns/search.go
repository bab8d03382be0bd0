package meshdns

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel/kernel"
)

// A Search is the host's search list, in lower case. Programs add its Domains to a mesh name, and whoever serves those could
// answer for a member. So such names are denied, but for the Spared ones, by which the machine reaches its servers.
type Search struct{ Domains, Spared []string }

// SetSearch replaces the list, which is empty at first.
func (s *Server) SetSearch(search Search) { s.search.Store(&search) }

// Names returns those that are the mesh's.
func (s Search) Names() kernel.Names {
	names := kernel.Names{Domains: []string{Domain}}
	for _, domain := range s.Domains {
		names.Domains = append(names.Domains, Domain+"."+domain)
	}
	for _, name := range s.Spared {
		if strings.Contains("."+name, "."+Domain+".") {
			names.Spared = append(names.Spared, name)
		}
	}
	return names
}

// isSearched reports whether a program has added a domain to a mesh name, given how many labels precede the Domain.
// A container may have a list of its own. That shows only in that the mesh name is a member's, or has just failed.
func (s *Server) isSearched(ctx context.Context, labels []string, before int) bool {
	search, name := s.search.Load(), strings.Join(labels[:before], ".")
	if slices.Contains(search.Spared, strings.Join(labels, ".")) {
		return false
	}
	return slices.Contains(search.Domains, strings.Join(labels[before+2:], ".")) || s.failed.has(name) || s.find(ctx, name).Address.IsValid()
}

// refuseMeshNames keeps them from a resolver that the server stands in for, and tells nothing, since the host may forward for strangers.
func (s *Server) refuseMeshNames(query *dns.Msg) *dns.Msg {
	if len(query.Question) == 0 || query.Opcode != dns.OpcodeQuery || s.source == nil {
		return nil
	}
	name, names := strings.TrimSuffix(trust.FoldName(query.Question[0].Name), "."), s.search.Load().Names()
	if !slices.Contains(names.Spared, name) && slices.ContainsFunc(names.Domains, func(domain string) bool { return dns.IsSubDomain(domain, name) }) {
		return replyTo(query, dns.RcodeRefused)
	}
	return nil
}

// failures are the latest mesh names that gave no address, without the Domain.
type failures struct {
	mu     sync.Mutex
	latest [256]struct {
		name string
		at   time.Time
	}
	next uint8
}

func (f *failures) note(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest[f.next].name, f.latest[f.next].at = name, time.Now()
	f.next++
}

// has goes back as long as a program may take for its search list.
func (f *failures) has(name string) bool {
	const searchTime = 30 * time.Second
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, failure := range f.latest {
		if failure.name == name && time.Since(failure.at) < searchTime {
			return true
		}
	}
	return false
}
