package underlay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// The prefix is asked for again at pauses that double, since a new network's resolver may come later than its address, and a prefix may change.
const firstAskPause, lastAskPause, askLimit = time.Second, 10 * time.Minute, 5 * time.Second

// A Translator has the process's sockets go through the network's NAT64 while the host has a way out by IPv6 only.
type Translator struct {
	stopWatch func()

	mu sync.Mutex
	// source is the host's IPv6 address while it has no other way out. Nothing is asked or translated while it is unset.
	source netip.Addr
	// The prefix outlasts the network that had it, so that a machine which returns there need not wait for the resolver.
	through sockets.NAT64
	// stopAsking ends the questions to source's network, and asked is closed once the first has ended.
	stopAsking context.CancelFunc
	asked      chan struct{}
}

// Translate starts the process's one Translator.
func Translate() *Translator {
	t := &Translator{stopAsking: func() {}}
	t.look()
	t.stopWatch = WatchNetwork(t.look)
	return t
}

// Stop ends the translation.
func (t *Translator) Stop() {
	t.stopWatch()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.moveTo(netip.Addr{})
	t.publish()
}

func (t *Translator) look() (ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.publish()
	var source netip.Addr
	if _, err := netlink.RouteGet(nowhere4.AsSlice()); err != nil {
		source = sourceFor(nowhere6)
	}
	if t.moveTo(source); !source.IsValid() {
		return true
	}
	routes, err := netlink.RouteList(nil, netlink.FAMILY_V4)
	t.through.Native = []netip.Prefix{trust.MeshPrefix}
	for _, route := range routes {
		if to, _ := netip.ParsePrefix(route.Dst.String()); to.Bits() > 0 {
			t.through.Native = append(t.through.Native, to)
		}
	}
	return err == nil
}

func (t *Translator) moveTo(source netip.Addr) {
	if source == t.source {
		return
	}
	t.stopAsking()
	if t.source, t.asked = source, nil; source.IsValid() {
		ctx, cancel := context.WithCancel(context.Background())
		asked := make(chan struct{})
		t.stopAsking, t.asked = cancel, asked
		go t.keepAsking(ctx, sync.OnceFunc(func() { close(asked) }))
		if stop, err := Watch(func() bool { return ctx.Err() != nil || t.look() }, Routes); err == nil { // only now do the other routes matter
			context.AfterFunc(ctx, stop)
		}
	}
}

func (t *Translator) publish() {
	if t.source.IsValid() && t.through.Prefix.IsValid() {
		sockets.SetNAT64(new(t.through))
	} else {
		sockets.SetNAT64(nil)
	}
}

func (t *Translator) keepAsking(ctx context.Context, asked func()) {
	for pause := firstAskPause; ctx.Err() == nil; pause = min(2*pause, lastAskPause) {
		t.ask(ctx) // an early answer may be the last network's, so it settles nothing
		asked()
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	asked()
}

// ask leaves the prefix as it is if the resolver fails.
func (t *Translator) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	answers, err := net.DefaultResolver.LookupNetIP(ctx, "ip6", sockets.NAT64Name)
	if failure, is := errors.AsType[*net.DNSError](err); is && !failure.IsNotFound {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if ctx.Err() == nil {
		t.through.Prefix, _ = sockets.NAT64Prefix(answers)
		t.publish()
	}
}

// catchUp looks at the host now, and waits for the first answer of a network that is new. It reports whether there is a NAT64.
func (t *Translator) catchUp(ctx context.Context) bool {
	t.look()
	t.mu.Lock()
	asked := t.asked
	t.mu.Unlock()
	if asked != nil && !sockets.HasNAT64() {
		select {
		case <-asked:
		case <-ctx.Done():
		}
	}
	return sockets.HasNAT64()
}
