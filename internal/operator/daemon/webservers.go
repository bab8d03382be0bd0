package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
)

const webServersFile = "web-servers"

// webServers are the mesh addresses at which a machine has ever taken this host's call to a web port. The host's programs
// may have cookies and secrets for those, and any network can put its gateway at one, so no login page gets them.
type webServers struct {
	mu    sync.Mutex
	known map[netip.Addr]bool
	// grew has a value while the file lacks an address.
	grew chan struct{}
}

// keepWebServers reads them from a file, and stores them there until ctx ends.
func keepWebServers(ctx context.Context, path string, log *slog.Logger) *webServers {
	w := &webServers{known: map[netip.Addr]bool{}, grew: make(chan struct{}, 1)}
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the web servers that this host has used could not be read", "error", err)
	}
	for text := range strings.FieldsSeq(string(stored)) {
		if ip, err := netip.ParseAddr(text); err == nil {
			w.known[ip] = true
		}
	}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-w.grew:
				if err := replaceDetached(path, w.text()); err != nil {
					log.Warn("the web servers that this host has used could not be stored", "error", err)
				}
			}
		}
	}()
	return w
}

// answered never waits for the disk.
func (w *webServers) answered(server netip.AddrPort) {
	if !slices.Contains(webPorts, server.Port()) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.known[server.Addr()] {
		w.known[server.Addr()] = true
		nudge(w.grew)
	}
}

func (w *webServers) has(ip netip.Addr) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known[ip]
}

func (w *webServers) text() (lines []byte) {
	w.mu.Lock()
	all := slices.Collect(maps.Keys(w.known))
	w.mu.Unlock()
	for _, ip := range all {
		lines = append(ip.AppendTo(lines), '\n')
	}
	return lines
}
