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

const usedServersFile = "web-servers"

// usedServers are the mesh addresses at which a machine has ever served this host's programs DNS or the web. Those programs may have
// secrets for them, and any network can put its resolver or gateway at one. All web ports count as the first, which the file leaves out.
type usedServers struct {
	mu    sync.Mutex
	known map[netip.AddrPort]bool
	// grew has a value while the file lacks an address.
	grew chan struct{}
}

// keepUsedServers reads them from a file, and stores them there until ctx ends.
func keepUsedServers(ctx context.Context, path string, log *slog.Logger) *usedServers {
	w := &usedServers{known: map[netip.AddrPort]bool{}, grew: make(chan struct{}, 1)}
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the servers that this host has used could not be read", "error", err)
	}
	for text := range strings.FieldsSeq(string(stored)) {
		if ip, err := netip.ParseAddr(text); err == nil {
			w.known[netip.AddrPortFrom(ip, webPorts[0])] = true
		} else if server, err := netip.ParseAddrPort(text); err == nil {
			w.known[server] = true
		}
	}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-w.grew:
				if err := replaceDetached(path, w.text()); err != nil {
					log.Warn("the servers that this host has used could not be stored", "error", err)
				}
			}
		}
	}()
	return w
}

// answered never waits for the disk.
func (w *usedServers) answered(server netip.AddrPort) {
	if slices.Contains(webPorts, server.Port()) {
		server = netip.AddrPortFrom(server.Addr(), webPorts[0])
	} else if server.Port() != dnsPort {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.known[server] {
		w.known[server] = true
		nudge(w.grew)
	}
}

func (w *usedServers) has(ip netip.Addr, port uint16) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known[netip.AddrPortFrom(ip, port)]
}

func (w *usedServers) text() (lines []byte) {
	w.mu.Lock()
	all := slices.Collect(maps.Keys(w.known))
	w.mu.Unlock()
	for _, server := range all {
		lines = append(lines, strings.TrimSuffix(server.String(), ":80")+"\n"...)
	}
	return lines
}
