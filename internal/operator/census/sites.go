package census

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// A site is the machines of one depot that have last signed the same LAN, or that have signed none.
type site struct {
	depot string
	lan   [8]byte
}

func (s *Server) siteOf(m *control.MachineReport) site {
	return site{trust.FoldName(m.Depot), s.Sites[m.Identity].LAN}
}
