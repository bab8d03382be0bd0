package daemon

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

// A binding is the machine that a forward's name or address first meant.
type binding struct {
	Name     string          `json:"name,omitempty"`
	Identity trust.PublicKey `json:"identity,omitzero"`
	// Occupant is the roster's short mark of the machine, or nobody. It stands in
	// for the identity of one that was given by address and has not answered yet.
	Occupant string `json:"occupant,omitempty"`
	// Height is one at which it held its slot. Marks repeat, but whoever follows it is admitted later.
	Height uint64 `json:"height,omitempty"`
	// Start is the start of that identity, if the roster has it. It tells a reinstated machine from a successor.
	Start string `json:"start,omitempty"`
}

const (
	nobody = "nobody"
	// lastLook is the longest pause between looks for a machine that is not there yet.
	lastLook = time.Minute
	// newsPatience is how long a binding waits for a sign that the head is the newest, looking every newsLook.
	// After that an old head is the lesser risk: it can make a forward refuse the right machine, but not take a wrong one.
	newsPatience, newsLook = time.Minute, 500 * time.Millisecond
)

var errNoNews = errors.New("nothing has shown yet that the head is the newest")

func (b binding) isSet() bool   { return b != binding{} }
func (b binding) isExact() bool { return b.Identity != trust.PublicKey{} }

func (b binding) isNamed(name string) bool { return trust.FoldName(b.Name) == trust.FoldName(name) }

func (b binding) allows(found binding) bool {
	if b.isExact() {
		return b.Identity == found.Identity
	} else if b.Start != "" {
		return b.Start == startOf(found.Identity[:])
	}
	return !b.isSet() || b.Occupant == found.Occupant && (b.Height == 0 || found.Height <= b.Height)
}

func startOf(identity []byte) string {
	return hex.EncodeToString(identity[:len(roster.Binding{}.Identity)])
}

// A target is where forwards lead. Names and addresses pass to other machines,
// so it keeps to the one that it found first, also across restarts.
type target struct {
	daemon *agentDaemon
	host   string
	pinned bool          // the forward gives the identity
	met    chan struct{} // closed if a connection is the first to learn the identity
	stored binding       // what the disk holds

	mu       sync.Mutex
	bound    binding
	alarm    string
	problem  string // the last one in the log
	began    time.Time
	unstored string // an alarm
	// durable says that the binding would outlast a reboot. Until then no connection passes, since a later one could reach another machine.
	durable bool
}

// cutIdentity reads a host of the form NAME@IDENTITY. No name is long enough to be mistaken for that.
func cutIdentity(host string) (name string, identity trust.PublicKey, found bool) {
	at := strings.LastIndexByte(host, '@')
	if at < 0 || identity.UnmarshalText([]byte(host[at+1:])) != nil || identity == (trust.PublicKey{}) {
		return host, trust.PublicKey{}, false
	}
	return host[:at], identity, true
}

func (d *agentDaemon) loadTarget(host string) *target {
	t := &target{daemon: d, host: host, met: make(chan struct{})}
	if name, identity, pinned := cutIdentity(host); pinned {
		t.host, t.pinned, t.bound = name, true, binding{Name: name, Identity: identity}
		t.stored, t.durable = t.bound, true // the settings hold it
		return t
	}
	var damaged bool
	if t.bound, t.stored, damaged = d.bindings.load(host); damaged {
		t.bound, t.stored = binding{Occupant: nobody}, binding{Occupant: nobody}
		t.refuse("the record of its machine is damaged")
	}
	t.durable = t.stored.isSet() || d.bindings.fromReserve(host).isSet()
	return t
}

func (t *target) state() (bound binding, alarm string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bound, cmp.Or(t.alarm, t.unstored)
}

func (t *target) noteStored(durable bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.durable, t.unstored = t.durable || durable, ""
	if !t.durable {
		t.unstored = fmt.Sprintf("forward: connections to %q are refused, because which machine that is cannot be stored: %v; mend the disk, or "+
			"give --forward the machine as NAME@IDENTITY, which needs no storing", t.host, err)
	}
}

func (t *target) refuse(reason string) string {
	if t.pinned {
		t.alarm = fmt.Sprintf("forward: connections to %q are refused, because %s; to use the machine that is there now, give --forward its identity", t.host, reason)
		return t.alarm
	}
	t.alarm = fmt.Sprintf("forward: connections to %q are refused, because %s; to use the machine that is there now, "+
		"run `meshlock agent configure --rebind %q` and restart the agent", t.host, reason, t.host)
	return t.alarm
}

// accept binds the target to a machine, unless it is bound to another.
func (t *target) accept(found binding) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !t.bound.allows(found) && t.bound.isExact():
		return errors.New(t.refuse(fmt.Sprintf("it was set up for %q (%.16s), and that is now %q (%.16s)",
			t.bound.Name, t.bound.Identity, found.Name, found.Identity)))
	case !t.bound.allows(found):
		return errors.New(t.refuse(fmt.Sprintf("%q is not known to be the machine that it was set up for", found.Name)))
	case !t.bound.isExact():
		t.bound = found
		close(t.met)
	}
	t.alarm, t.problem = "", ""
	return nil
}

// locate returns the address of the target's machine, once that has passed the
// gate there. It waits for a machine that is starting, be it this one or that.
func (t *target) locate(ctx context.Context) (netip.Addr, error) {
	for {
		address, err := t.address(ctx)
		if err == nil {
			err = t.meet(ctx, address)
		}
		if err == nil {
			return address, nil
		}
		if ctx.Err() != nil || !control.Is(err, control.Unavailable) {
			t.complain(err)
			return netip.Addr{}, err
		}
		time.Sleep(firstPause)
	}
}

// address follows a machine that has been renamed, for as long as no other has its former name.
func (t *target) address(ctx context.Context) (netip.Addr, error) {
	bound, _ := t.state()
	if _, err := netip.ParseAddr(t.host); err != nil && bound.isExact() {
		renamed, _ := lookAt(ctx, t.daemon, func(m *machine, done func(netip.Addr)) {
			var address netip.Addr
			if named := m.agent.ByName(trust.NameHashOf(t.host)); named.Certain && !named.Address.IsValid() {
				address = m.agent.AddressOfIdentity(bound.Identity)
			}
			done(address)
		})
		if renamed.IsValid() {
			return renamed, nil
		}
	}
	return t.daemon.resolve(ctx, t.host)
}

// meet returns the machine at an address, once it has passed the gate.
func (d *agentDaemon) meet(ctx context.Context, address netip.Addr) (binding, error) {
	return awaitEnrolled(ctx, d, func(m *machine, done func(binding, error)) {
		m.agent.Reach(address, func(peer agent.Peer, err error) {
			if errors.Is(err, agent.ErrOwnAddress) {
				peer.Credential, err = m.agent.Status().Credential, nil
			}
			done(identify(m.agent, peer.Credential), err)
		})
	})
}

func (t *target) meet(ctx context.Context, address netip.Addr) error {
	found, err := t.daemon.meet(ctx, address)
	if err != nil {
		return err
	}
	if err := t.accept(found); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.durable:
		return nil
	case t.unstored != "":
		return errors.New(t.unstored)
	}
	return control.Errorf(control.Unavailable, "which machine %q is has not been stored yet", t.host)
}

func identify(a *agent.Agent, k *trust.Credential) binding {
	if k == nil {
		return binding{}
	}
	return binding{Name: k.Name, Identity: k.Identity, Occupant: occupantOf(a.Head(), k.Host()), Height: k.Admitted}
}

// occupantOf is empty for an address that no machine is known to have had.
func occupantOf(head *trust.Sight, host roster.Host) string {
	if slot, found := head.Locate(host); found {
		mark := head.Entry(slot).Occupant
		return hex.EncodeToString(mark[:])
	} else if head.Vacated(host) {
		return nobody
	}
	return ""
}

func (t *target) complain(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.problem != err.Error() {
		t.problem = err.Error()
		t.daemon.Log.Warn("cannot forward a connection", "to", t.host, "error", err)
	}
}

// settle binds the target without waiting for a connection, which may come
// only after the machine has gone, and stores the binding.
func (t *target) settle(ctx context.Context) {
	met := t.met
	for pause := firstPause; ; pause = min(2*pause, lastLook) {
		bound, _ := t.state()
		if !bound.isSet() {
			if t.bind(ctx) {
				pause = min(pause, newsLook)
			}
			bound, _ = t.state()
		}
		if bound != t.stored {
			durable, err := t.daemon.bindings.store(t.host, bound)
			if t.noteStored(durable, err); err == nil {
				t.stored = bound
			} else if pause < lastPause {
				t.daemon.Log.Warn("cannot yet store which machine a forward leads to", "to", t.host, "error", err)
			}
			pause = min(pause, lastPause)
		}
		if t.stored.isExact() {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-met:
			met = nil
		case <-time.After(pause):
		}
	}
}

// bind needs no answer from the machine itself, which may be switched off. It reports whether it waits for news.
func (t *target) bind(ctx context.Context) (waits bool) {
	address, _ := netip.ParseAddr(t.host)
	host, byAddress := trust.HostOf(address)
	found, err := awaitEnrolled(ctx, t.daemon, func(m *machine, done func(binding, error)) {
		waited, head := t.waited(), m.agent.Head()
		current := m.agent.InTouchWithin(waited)
		switch remembered := m.agent.Remembered(t.host); {
		case !byAddress && remembered == nil:
			m.agent.Find(t.host, func(k *trust.Credential, err error) { done(identify(m.agent, k), err) })
		case m.agent.Status().NoTraffic != nil:
			done(binding{}, agent.ErrNotReady)
		case !current && waited < newsPatience:
			done(binding{}, errNoNews)
		case !byAddress:
			done(identify(m.agent, remembered), nil)
		case occupantOf(head, host) == "" || !current && occupantOf(head, host) == nobody:
			done(binding{}, trust.ErrNoSuchMachine)
		default:
			slot, _ := head.Locate(host)
			there := binding{Occupant: occupantOf(head, host), Height: head.At(slot).Height()}
			if listed := head.Entry(slot).Binding; listed.Bound() && there.Occupant != nobody {
				there.Start = startOf(listed.Identity[:])
			}
			done(there, nil)
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && !t.bound.isSet() {
		t.bound = found
	}
	return errors.Is(err, errNoNews)
}

// waited returns the time since the running agent first tried to bind.
func (t *target) waited() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.began.IsZero() {
		t.began = time.Now()
	}
	return time.Since(t.began)
}
