package wire

import (
	"math"
	"slices"

	"meshlock/internal/core/trust"
)

// A Site is where a machine says that it is. The zero value is that of a machine which can name no site.
type Site struct {
	// LAN is the same for the machines of one local network. It means nothing else.
	LAN [8]byte
	// Mobile says that the machine is away from its depot.
	Mobile bool
}

// Agents of 0.9.1 relay only the reports that they can read, so a site travels in the shape of one, at a height that no log reaches.
// It is signed for another purpose, so a server of 0.9.1 finds its signature bad and passes over it.
const siteHeight = math.MaxUint64

// Report puts a site in the shape that every agent relays. The machine signs its SiteStatement.
func (s Site) Report(slot uint32) Report {
	r := Report{Slot: slot, SyncSummary: SyncSummary{Height: siteHeight, Head: s.LAN}}
	if s.Mobile {
		r.Conditions = 1
	}
	return r
}

// Site undoes Site.Report, or returns false for any other report.
func (r *Report) Site() (Site, bool) {
	return Site{LAN: r.Head, Mobile: r.Conditions != 0}, r.Height == siteHeight
}

// SiteStatement is what a machine signs for a report that carries a Site.
func (r *Report) SiteStatement(network trust.Hash, nonce [16]byte) trust.Statement {
	return r.statement("machine site", network, nonce)
}

// SignsSites reports whether agents of a release sign their sites.
func (r Release) SignsSites() bool { return slices.Compare(r[:], []byte{0, 10, 0}) >= 0 }
