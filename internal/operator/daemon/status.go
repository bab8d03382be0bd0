package daemon

import (
	"context"
	"os"

	"meshlock"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/audit"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
)

const forkAlarm = "fork: two rival blocks were sealed, so more signers than the policy tolerates have lied, or were restored to old disks. " +
	"Unless the servers raise a branch alarm too, this will not heal, and the machines on the other branch must join again"

// status answers even while the role is down.
func (s *supervisor[T]) status(ctx context.Context, _ control.None) (control.Status, error) {
	status, err := awaitLiving(ctx, s, func(role T, done func(control.Status, error)) {
		var status control.Status
		s.report(role, &status)
		done(status, nil)
	})
	if err != nil {
		status.Problem = err.Error()
	}
	for _, path := range s.Dir.Damaged() {
		status.Alarms = append(status.Alarms, "disk: a damaged store was set aside; once this node is ready, check its disk and delete "+path)
	}
	if path := s.Dir.LostWrites(); path != "" {
		status.Alarms = append(status.Alarms, "disk: the store had lost its last writes; once this node is ready, check its disk and delete "+path)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isDiskFault(s.failure) {
		status.Alarms = append(status.Alarms, "disk: "+s.failure.Error())
	}
	status.Role, status.PID, status.Started, status.Restarts = string(s.Config.Role), os.Getpid(), s.started, s.restarts
	status.Release = meshlock.Release()
	if s.current != nil {
		stats := s.current.host.Stats()
		status.Links = control.Links{Listen: s.current.host.Address(), Open: stats.Links, Peak: stats.PeakLinks,
			SentBytes: stats.SentBytes, ReceivedBytes: stats.ReceivedBytes}
	}
	return status, nil
}

// runningStatus is the role's part of a status, for a call that decides by it.
func (s *supervisor[T]) runningStatus(ctx context.Context) (control.Status, error) {
	return ask(ctx, s, func(role T) (status control.Status, _ error) {
		s.report(role, &status)
		return status, nil
	})
}

func reportHead(status *control.Status, state *trust.Sight) {
	status.Network, status.Height, status.Head = state.Network, state.Height(), state.Head().Hash
	status.HeadTime, status.Machines = query.HeaderTime(&state.Header), state.Summary.Machines
	status.Authority = query.Authority(state)
}

func exportFork(state *trust.State, fork *trust.Fork) ([]byte, error) {
	if fork == nil {
		return nil, control.Errorf(control.NotFound, "this node has seen no fork").
			WithHint("`meshlock fleet` on a signer names the machines that report one")
	}
	return audit.ExportFork(state, fork), nil
}
