package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/underlay"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// trialsAfter spares most calls that succeed any trials, and still lets a relay give up on the callee before the call fails.
const trialsAfter = 500 * time.Millisecond

// reachOrExplain reaches a machine by its name or mesh address, or says what each path to it came to.
func (d *agentDaemon) reachOrExplain(ctx context.Context, name string, by reacher) (contact, error) {
	var trials []*agent.PathTrial // used only on the agent's loop
	timer := time.AfterFunc(trialsAfter, func() {
		_, _ = awaitEnrolled(ctx, d, func(m *machine, done func(control.None, error)) { // without trials the plain error stands
			if address, err := netip.ParseAddr(name); err == nil {
				trials = m.agent.TryPaths(address)
			} else if found := m.agent.ByName(trust.NameHashOf(name)); found.Address.IsValid() {
				trials = m.agent.TryPaths(found.Address)
			} else if k := m.agent.Remembered(name); k != nil {
				trials = m.agent.TryPaths(k.MeshAddress())
			}
			done(control.None{}, nil)
		})
	})
	var reached contact
	address, err := d.resolve(ctx, name)
	if err == nil {
		reached, err = d.reach(ctx, address, by)
	}
	timer.Stop()
	if err == nil || control.AsError(err).Hint != control.AsError(classify(agent.ErrUnreachable)).Hint { // any other class has its own cause
		return reached, err
	}
	explained, _ := awaitEnrolled(ctx, d, func(_ *machine, done func(*control.Error, error)) { done(explain(trials), nil) })
	if explained != nil {
		return reached, explained
	}
	return reached, err
}

// A pathFinding is what one trial saw, and what to do about it. The advice of the highest rank is given, since it got furthest.
type pathFinding struct {
	seen, advice string
	rank         int
}

// explain returns nil if there are no trials. The first is that of the direct path.
func explain(trials []*agent.PathTrial) *control.Error {
	if len(trials) == 0 {
		return nil
	}
	findings := []pathFinding{directFinding(trials[0].Err)}
	seen := []string{fmt.Sprintf("%v %s: %s", agent.ErrUnreachable, trials[0].Address, findings[0].seen)}
	for _, trial := range trials[1:] {
		finding := relayFinding(trial)
		findings, seen = append(findings, finding), append(seen, fmt.Sprintf("by the relay at %s: %s", trial.Address, finding.seen))
	}
	furthest := slices.MaxFunc(findings, func(a, b pathFinding) int { return a.rank - b.rank })
	return control.Errorf(control.Unavailable, "%s", strings.Join(seen, "; ")).WithHint("%s", furthest.advice)
}

func directFinding(err error) pathFinding {
	const addRelay = "no relay is named, so run `meshlock relay add` on a signer"
	switch {
	case err == nil:
		return pathFinding{"a link opens, but no contact follows", "`meshlock doctor` on that machine says what it waits for", 3}
	case errors.Is(err, underlay.ErrInMeshRange):
		return pathFinding{underlay.ErrInMeshRange.Error(), addRelay + "; or, if this host has a route to that network, pass --exclude with it", 0}
	case errors.Is(err, syscall.ECONNREFUSED):
		return pathFinding{"connection refused", "its agent is down, or a firewall rejects that port", 0}
	case errors.Is(err, syscall.ENETUNREACH), errors.Is(err, syscall.EADDRNOTAVAIL):
		return pathFinding{"this host has no route there, or lacks that IP version", addRelay, 0}
	}
	return pathFinding{describeSilence(err), "it is off, or behind NAT or a firewall; for NAT, " + addRelay, 0}
}

func relayFinding(trial *agent.PathTrial) pathFinding {
	declined, _ := errors.AsType[*wire.Declined](trial.Err)
	switch {
	case trial.Err == nil:
		return directFinding(nil)
	case declined == nil && !trial.RelayListens:
		return pathFinding{"the relay cannot be reached: " + describeSilence(trial.Err),
			"the relays are down, or this site blocks their ports; give them port 443 too, or set HTTPS_PROXY", 1}
	case declined == nil:
		return pathFinding{"the relay takes connections, but joined no call: " + describeSilence(trial.Err), "run `meshlock doctor` on the relay", 2}
	case declined.Reason == wire.NoWayToCallee:
		return pathFinding{declined.Error(), "that depot is off, or its site blocks the relays' ports; `meshlock why` on a signer tells which", 3}
	case declined.Reason == wire.NoAnswer:
		return pathFinding{declined.Error(), "a relay reaches its depot, so the machine is off, its agent is down, or it cannot dial that relay", 4}
	}
	return pathFinding{declined.Error(), "try again, and then run `meshlock doctor` on the relay", 2}
}

// describeSilence shortens a time-out, unless a proxy's answer comes with it.
func describeSilence(err error) string {
	if failure, is := errors.AsType[net.Error](err); is && failure.Timeout() && !errors.Is(err, sockets.ErrProxy) {
		return agent.ErrNoAnswer.Error()
	}
	return err.Error()
}
