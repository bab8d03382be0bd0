package census

import (
	"encoding/json"
	"maps"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

// A siteBook has the last site that each machine has signed, by identity.
// A machine of a release that signs none has the zero site once it has answered. Any other has no entry until its site has come.
type siteBook struct {
	sites map[trust.PublicKey]signedSite
	// save, unless it is nil, stores the book. Unsaved is set while it lacks a change, and saving while a goroutine calls it.
	save            func([]byte)
	unsaved, saving bool
}

type signedSite struct {
	wire.Site
	// asked is the stamp of the poll that brought it in this run.
	asked time.Time
}

// KeepSites restores what save was last given, and has save called in the background after each change.
// If stored is damaged, the census starts with no sites, and learns them again from the next answers.
func (c *Census) KeepSites(stored []byte, save func([]byte)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.book.save = save
	if len(stored) == 0 {
		return nil
	}
	var sites map[trust.PublicKey]signedSite
	if err := json.Unmarshal(stored, &sites); err != nil {
		return err
	}
	maps.Copy(c.book.sites, sites)
	return nil
}

// noteSite is called with the lock held.
func (c *Census) noteSite(machine trust.PublicKey, site signedSite) {
	b := &c.book
	old, known := b.sites[machine]
	if known && !site.asked.After(old.asked) {
		return
	}
	b.sites[machine] = site
	b.unsaved = b.unsaved || !known || old.Site != site.Site
	if b.unsaved && !b.saving && b.save != nil {
		b.saving = true
		go c.saveSites()
	}
}

// saveSites writes once for all the changes that came during the last write.
func (c *Census) saveSites() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for b := &c.book; b.unsaved; {
		sites := maps.Clone(b.sites)
		b.unsaved = false
		c.mu.Unlock()
		encoded, _ := json.Marshal(sites) // it has no value that could fail
		b.save(encoded)
		c.mu.Lock()
	}
	c.book.saving = false
}

// A site is the machines of one depot that have signed the same LAN, or that have answered and signed none.
// Those with no entry may be anywhere in their depot.
type site struct {
	depot    string
	lan      [8]byte
	anywhere bool
}

func (b *siteBook) siteOf(m *control.MachineReport) site {
	signed, known := b.sites[m.Identity]
	return site{trust.FoldName(m.Depot), signed.LAN, !known}
}

// confirmedSites holds those at which a machine is enforcing.
type confirmedSites map[site]bool

func (s confirmedSites) add(at site) {
	s[at], s[site{depot: at.depot, anywhere: true}] = true, true
}
