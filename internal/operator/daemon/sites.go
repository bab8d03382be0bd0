package daemon

import (
	"errors"
	"io/fs"
	"os"

	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/underlay"
	"meshlock/internal/operator/census"
	"meshlock/internal/protocol/wire"
)

// locateOn finds a machine's site off its loop, and calls back on the loop.
func locateOn(h *host.Host) func(found func(wire.Site)) {
	if h.Address().Addr().IsLoopback() {
		return nil
	}
	return func(found func(wire.Site)) {
		go func() {
			if lan, known := underlay.LAN(); known {
				_ = h.Do(func() { found(wire.Site{LAN: lan}) }) // it fails only once the role has ended
			}
		}()
	}
}

// openCensus returns a server's census, with the sites that it has stored. The machines sign those again, so a fault stops nothing.
func (o *Options) openCensus() *census.Census {
	stored, err := os.ReadFile(o.Dir.Sites())
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	reports := census.New()
	err = errors.Join(err, reports.KeepSites(stored, func(sites []byte) {
		if err := home.Replace(o.Dir.Sites(), sites); err != nil {
			o.Log.Warn("the machines' sites could not be stored", "error", err)
		}
	}))
	if err != nil {
		o.Log.Warn("the machines' sites could not be read, and are unknown until each answers again", "error", err)
	}
	return reports
}
