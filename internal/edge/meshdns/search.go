package meshdns

import (
	"slices"
	"strings"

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

// extends reports whether the labels are a mesh name with one of the Domains added, given where the mesh's name ends.
func (s Search) extends(labels []string, end int) bool {
	return slices.Contains(s.Domains, strings.Join(labels[end:], ".")) && !slices.Contains(s.Spared, strings.Join(labels, "."))
}
