package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"runtime/debug"
	"sync/atomic"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/forwarder"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/underlay"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

const (
	pingLimit = 5 * time.Second
	// startPatience is how long a start waits for its writes, before it goes on as on a disk that takes none.
	startPatience = 2 * time.Second
)

// machine is a running agent with its tunnel. Before it is enrolled it has neither.
type machine struct {
	agent *agent.Agent
	mesh  *mesh
	plan  meshPlan
	// forwarder opens no socket unless the machine is a relay.
	forwarder *forwarder.Forwarder
	// handsOver is set if the next life is to get the mesh, and leftOpen once an orderly end has acted on that.
	handsOver, leftOpen atomic.Bool
}

func closeMachine(l *life[*machine]) {
	if l.role.agent == nil {
		l.host.Fail(host.ErrStopped)
		return
	}
	if l.role.handsOver.Load() {
		l.role.leftOpen.Store(true)
	} else {
		l.role.mesh.Close() // while it has peers, which the resets of open connections must reach
	}
	l.role.agent.Close(host.ErrStopped)
}

type agentDaemon struct {
	*supervisor[*machine]
	// settings is read and written only while the role is stopped.
	settings home.Config
	// saved is what config.json held when the settings were taken, which flags may have overridden.
	saved    home.Config
	bindings *bindings
	writing  *writeLock
	// memory stands in for a volatile directory, from one life to the next.
	memory disk.Volatile
	// last is the machine of a life that has ended, and has left its mesh open.
	last       atomic.Pointer[machine]
	translator *underlay.Translator
	heap       heapPacer
	// ephemeral is set while the machine is to leave when the agent is stopped.
	ephemeral atomic.Bool
}

func newAgentDaemon(o Options) *agentDaemon {
	saved, _ := o.Dir.Config() // if it is unreadable, any that can be read later is newer
	d := &agentDaemon{supervisor: &supervisor[*machine]{Options: o, report: reportAgent, close: closeMachine}, settings: o.Config, saved: saved,
		bindings: &bindings{dir: o.Dir, volatile: makeVolatile(o.Dir)}, writing: &writeLock{dir: o.Dir}}
	d.mayWrite, d.start, d.beside, d.beforeStop = d.writing.take, d.startMachine, d.rejoiner(), d.part
	return d
}

// RunAgent runs an agent until ctx ends. One that has no keys waits for a join.
func RunAgent(ctx context.Context, o Options) error {
	d := newAgentDaemon(o)
	d.translator = underlay.Translate()
	defer d.translator.Stop()
	d.heap.start(ctx)
	defer d.writing.release()
	defer d.closeLastMesh()
	ctx, stop := d.afterParting(ctx)
	defer stop()
	return d.serve(ctx, func(server *control.Server) {
		control.Handle(server, control.JoinRoute, d.join)
		control.Handle(server, control.ApplyRoute, d.apply)
		control.Handle(server, control.PingRoute, d.ping)
		handleEnrolled(server, d, control.RotateRoute, func(a *agent.Agent, _ control.None, done func(control.Machine, error)) {
			a.Rotate(func(_ agent.Rotation, err error) { done(describeOwn(a, err)) })
		})
		handleEnrolled(server, d, control.PreparingRoute, func(a *agent.Agent, _ control.None, done func(int, error)) {
			done(a.PreparingPeers(), nil)
		})
		control.Handle(server, control.LeaveRoute, d.leave)
		control.Handle(server, control.LoginPageRoute, d.openLoginPage)
		handleEnrolled(server, d, control.StopWaitingRoute, stopWaiting)
		handleEnrolled(server, d, control.ForkRoute, func(a *agent.Agent, _ control.None, done func([]byte, error)) {
			done(exportFork(a.State(), a.Status().Fork))
		})
		handleEnrolled(server, d, control.DisableRoute, func(a *agent.Agent, secret trust.Secret, done func(control.None, error)) {
			if a.Status().Standing == agent.StandingDeparted {
				done(control.None{}, control.Errorf(control.Refused, "%v, so it has no link to spread the secret on", agent.ErrDeparted).
					WithHint("the secret is not spent; give it on a member, a signer or a replica"))
				return
			}
			err := a.Disable(secret)
			a.Flush(func() { done(control.None{}, err) })
		})
	})
}

func awaitEnrolled[R any](ctx context.Context, d *agentDaemon, call func(*machine, func(R, error))) (R, error) {
	return await(ctx, d.supervisor, func(m *machine, done func(R, error)) {
		if m.agent == nil {
			done(*new(R), agent.ErrNotEnrolled)
		} else {
			call(m, done)
		}
	})
}

func handleEnrolled[Q, R any](server *control.Server, d *agentDaemon, route control.Route[Q, R], serve func(*agent.Agent, Q, func(R, error))) {
	control.Handle(server, route, func(ctx context.Context, request Q) (R, error) {
		return awaitEnrolled(ctx, d, func(m *machine, done func(R, error)) { serve(m.agent, request, done) })
	})
}

func (d *agentDaemon) startMachine() (*life[*machine], error) {
	defer d.closeLastMesh()
	plan, err := planMesh(keepingDevice(d.Dir, d.settings))
	if err != nil {
		return nil, err
	}
	barred := !d.writing.take()
	data, err := d.Dir.MakeData()
	if err != nil {
		return nil, err
	}
	if err := d.enrolUnattended(data); err != nil {
		return nil, err
	}
	key, err := agent.Identity(data, rand.Reader)
	if errors.Is(err, agent.ErrNotEnrolled) {
		d.Log.Warn("waiting for meshlock join", "reason", err)
		return begin(host.Config{Key: trust.GenerateKey(rand.Reader)}, func() {}, func(*host.Host) (*machine, error) { return &machine{plan: plan}, nil })
	} else if err != nil {
		return nil, err
	}
	detached := disk.Detach(data)
	store := &disk.Impatient{Disk: detached, Patience: startPatience, Barred: barred}
	if err := store.Do(func() error { d.bindings.setAside(); return errors.Join(plan.noteDevice(d.Dir), plan.noteMode(d.Dir)) }); err != nil {
		d.Log.Warn("cannot note the kind of networking for the next boot", "error", err)
	}
	m := &machine{plan: plan}
	if m.mesh, err = d.openMesh(plan); err != nil {
		return nil, err
	}
	var volatile disk.Disk = &d.memory
	if d.bindings.volatile != "" {
		volatile = remadeDir{disk.Dir(d.bindings.volatile)}
	}
	living, end := context.WithCancel(context.Background())
	if barred {
		go d.awaitPredecessor(living, m)
	}
	return begin(host.Config{Key: key, Listen: plan.listen.String(), Network: sockets.WithProxy(underlay.Network{OnMesh: plan.tunnels, Translator: d.translator}), Log: d.Log}, func() { end(); d.releaseMachine(m); detached.Close() }, func(h *host.Host) (*machine, error) {
		m.forwarder = forwarder.New(h)
		m.agent, err = agent.Start(h, agent.Config{
			Disk: store, Volatile: volatile, Tunnel: m.mesh.Tunnel, Address: cmp.Or(plan.advertise, h.Address()), Usable: underlay.Usable, HostHas: underlay.Has, Stationary: plan.advertise.IsValid(), OnMesh: plan.tunnels, Conditions: m.allConditions, Locate: locateOn(h),
			Coordinators: d.coordinators(), Direct: d.settings.Direct, Observer: d.heap.observe(d.observer(m.mesh, barred)), Release: release(), Forwarder: m.forwarder,
			RelayLimit: int64(d.settings.RelayLimit) * 1e6 / 8, Recall: sockets.Recall, Local: localAddress(h.Address().Addr()),
		})
		if store.Relax(); err == nil {
			m.mesh.resume(m.agent.Status())
			go watchNetwork(living, h, m.agent)
			time.AfterFunc(startPatience, debug.FreeOSMemory) // the start has read the roster from two files
		}
		return m, err
	})
}

// allConditions is what a poll is to hear that the role does not know.
func (m *machine) allConditions() wire.Condition {
	if len(m.mesh.relays.alarms()) > 0 {
		return m.conditions() | wire.ForwardAlarm
	}
	return m.conditions()
}

func reportAgent(m *machine, status *control.Status) {
	status.Agent = new(control.AgentStatus)
	if m.agent == nil {
		status.Problem = agent.ErrNotEnrolled.Error()
		m.reportHost(status)
		return
	}
	own := m.agent.Status()
	reportRole(m, &own, status)
	if m.reportHost(status); own.RotationLate && own.Standing != agent.StandingDeparted {
		status.Agent.Troubles = append(status.Agent.Troubles, control.Trouble{Check: "rotation",
			Detail: "the weekly rotation is late: the node key is over nine days old", Next: "meshlock rotate, which says what holds it up"})
	}
	reportLoss(&own, status)
	m.reportRelaying(status)
	m.reportAccess(own.Credential, status.Agent)
	m.reportNames(status.Agent)
}

func reportRole(m *machine, own *agent.Status, status *control.Status) {
	status.Network, status.LockOff, status.Denials, status.Stale, status.ClockSkew = own.Network, own.LockOff, own.Denials, own.Stale, own.ClockSkew
	if state := m.agent.Reported(); state != nil {
		reportHead(status, state)
	}
	if head := m.agent.Head(); head != nil && (status.Authority == nil || status.Authority.Epoch < head.Authority().Epoch) {
		status.Agent.Unstored = &control.Enforced{Height: head.Height(), Authority: query.Authority(head)}
	}
	reportOverride(status, m.agent.Override())
	member := own.Standing == agent.StandingMember
	_, refused := errors.AsType[trust.Refusal](own.Objection)
	status.Ready = member && !refused
	status.Agent.Standing, status.Agent.Member, status.Agent.Peers = string(own.Standing), status.Ready, len(own.Peers)
	status.Agent.Source, status.Agent.Spares, status.Agent.Reach = own.Relay.Source, own.Relay.Spares, own.Relay.Reach
	status.Agent.Mobile = own.Relay.Mobile
	status.Agent.RelayLinks, status.Agent.ShortOfRelays = own.Relay.Relays, own.Relay.ShortOfRelays
	status.Agent.Refused, status.Agent.KeyMade, status.Agent.Behind = own.Refused, own.KeyMade, own.Behind
	for _, refusal := range own.Refusals {
		told := control.Refusal{Address: refusal.From.Addr().String(), Reason: refusal.Cause.Error()}
		if refusal.Credential != nil {
			told.Claims = refusal.Credential.Name
		}
		status.Agent.Refusals = append(status.Agent.Refusals, told)
	}
	if machine, err := describeOwn(m.agent, nil); err == nil {
		status.Agent.Machine = &machine
	}
	if own.NoTraffic != nil && own.Problem != nil {
		status.Problem = fmt.Sprintf("%v: %v", own.NoTraffic, own.Problem)
	} else if problem := cmp.Or(own.NoTraffic, own.Problem); problem != nil {
		status.Problem = problem.Error()
	}
	status.Alarms = append(status.Alarms, m.mesh.relays.alarms()...)
	for _, alarm := range own.Alarms {
		status.Alarms = append(status.Alarms, map[agent.Alarm]string{
			agent.AlarmFork: forkAlarm, agent.AlarmClone: "clone: this machine's disk was restored or copied; if it was only restored, `meshlock rotate` clears this; a disk in memory is restored at each boot"}[alarm])
	}
	status.Alarms = append(status.Alarms, denialAlarms(m.agent.Head(), own.Trouble)...)
	for _, trouble := range []error{own.DiskError, own.Damage, own.TmpfsCopyError} {
		if trouble != nil {
			status.Alarms = append(status.Alarms, "disk: "+trouble.Error())
		}
	}
}

// describeOwn describes the machine itself, unless a call has failed.
func describeOwn(a *agent.Agent, err error) (control.Machine, error) {
	own := a.Status()
	if err != nil || own.Credential == nil || a.Head() == nil {
		return control.Machine{}, cmp.Or(err, own.NoTraffic, agent.ErrNotReady)
	}
	described := query.Credential(a.Head().Authority(), own.Credential)
	described.Term = control.TermOf(a.Term())
	switch own.Standing {
	case agent.StandingDeparted:
		described.State, described.Reason = control.StateRevoked, own.NoTraffic.Error()
	case agent.StandingSuspended:
		described.State, described.Reason = control.StateSuspended, trust.ErrSuspended.Error()
	default:
	}
	return described, nil
}

// resolve turns a machine's name or mesh address into the address.
func (d *agentDaemon) resolve(ctx context.Context, name string) (netip.Addr, error) {
	if address, err := netip.ParseAddr(name); err == nil {
		return address, nil
	}
	if _, inDomain := meshdns.CutDomain(name); inDomain {
		return d.meetInRoster(ctx, name)
	}
	return awaitEnrolled(ctx, d, func(m *machine, done func(netip.Addr, error)) {
		m.agent.Find(name, func(found *trust.Credential, err error) {
			if err != nil {
				done(netip.Addr{}, err)
			} else {
				done(found.MeshAddress(), nil)
			}
		})
	})
}

// contact is a peer that has passed the gate, and the tunnel that leads to it.
type contact struct {
	peer   control.Machine
	mesh   *mesh
	access *control.PeerAccess
}

// A reacher is Agent.Reach or Agent.ReachAgain.
type reacher func(*agent.Agent, netip.Addr, func(agent.Peer, error))

func (d *agentDaemon) reach(ctx context.Context, address netip.Addr, by reacher) (contact, error) {
	return awaitEnrolled(ctx, d, func(m *machine, done func(contact, error)) {
		by(m.agent, address, func(peer agent.Peer, err error) {
			if err != nil {
				done(contact{}, err)
			} else {
				done(contact{query.Credential(m.agent.Head().Authority(), peer.Credential), m.mesh, describeAccess(m.agent.AccessTo(address))}, nil)
			}
		})
	})
}

func (d *agentDaemon) ping(ctx context.Context, name string) (control.Pong, error) {
	c, err := d.reachOrExplain(ctx, name, (*agent.Agent).Reach)
	if err != nil {
		return control.Pong{}, err
	}
	address := c.peer.MeshIP
	patience, cancel := context.WithTimeout(ctx, pingLimit)
	defer cancel()
	roundTrip, err := c.mesh.KeepPinging(patience, address)
	if err != nil {
		if _, err := d.reachOrExplain(ctx, address.String(), (*agent.Agent).ReachAgain); err != nil {
			return control.Pong{}, err
		}
		return control.Pong{}, control.Errorf(control.Unavailable, "%s passed the gate, but sent no answer over WireGuard", c.peer.Name).
			WithHint("try again; if that lasts, run `meshlock doctor` on both machines")
	}
	via, err := d.via(ctx, address)
	if errors.Is(err, errPeerGone) {
		return d.ping(ctx, name)
	}
	return control.Pong{Peer: c.peer, RoundTrip: roundTrip, Relay: via, Access: c.access}, err
}
