package daemon

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/text/unicode/norm"

	"meshlock/internal/edge/disk"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

// lapsePoll is how often an agent that was given a token looks whether it has to use it again.
const lapsePoll = time.Second

// enrolUnattended prepares the join of a machine that nobody logs in to: a container that was given a token, or a copy of an image.
// It leaves a revoked machine to rejoinAfterLapses, which first learns why that is out.
func (d *agentDaemon) enrolUnattended(data disk.Disk) error {
	if e := d.Enrolment; e != nil && !agent.WasRevoked(data, *e) {
		if err := agent.Enrol(data, *e); err != nil && !errors.Is(err, agent.ErrJoined) {
			return err
		}
	}
	d.Enrolment = nil
	hostname, _ := os.Hostname() // an empty name is refused, if it is needed
	return agent.NameAfterHost(data, norm.NFC.String(hostname))
}

// rejoiner returns what runs rejoinAfterLapses beside the role, or nil for an agent that was given no token.
func (d *agentDaemon) rejoiner() func(*control.Client) (stop func()) {
	e := d.Enrolment
	if e == nil {
		return nil
	}
	return func(*control.Client) func() {
		ctx, stop := context.WithCancel(context.Background())
		go d.rejoinAfterLapses(ctx, *e)
		return stop
	}
}

// rejoinAfterLapses joins again whenever silence has ended the machine. After `leave`, or a term that it saw end, it waits for a restart.
func (d *agentDaemon) rejoinAfterLapses(ctx context.Context, e agent.Enrolment) {
	tick := time.NewTicker(lapsePoll)
	defer tick.Stop()
	var wasIn, leftIdle bool
	var lapse agent.Lapse
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if lapse != agent.NoLapse {
			e = d.renewed(e)
		}
		grant := e.Token.Grant
		lapse, _ = awaitLiving(ctx, d.supervisor, func(m *machine, done func(agent.Lapse, error)) {
			if m.agent == nil {
				done(agent.LapseUnknown, nil)
			} else {
				done(m.agent.Lapse(grant), nil)
			}
		})
		var err error
		switch wasIn = wasIn || lapse == agent.NoLapse; {
		case lapse == agent.LapseIdle:
			leftIdle = true
			_, err = d.leave(ctx, control.None{})
		case lapse == agent.LapseSilence, lapse == agent.LapseOver && !wasIn, lapse == agent.LapseLeft && leftIdle:
			err = d.rejoin(ctx, e)
			leftIdle = leftIdle && err != nil
		}
		if err != nil && ctx.Err() == nil {
			d.Log.Warn("this machine has ended, and cannot join again yet", "error", err)
		}
	}
}

// renewed takes the token that the file has now, since the one from the start may have expired.
func (d *agentDaemon) renewed(e agent.Enrolment) agent.Enrolment {
	if d.RereadEnrolment != nil {
		if fresh, err := d.RereadEnrolment(); err == nil && fresh.Token.Network == e.Token.Network {
			return *fresh
		}
	}
	return e
}

func (d *agentDaemon) rejoin(ctx context.Context, e agent.Enrolment) error {
	d.Log.Info("this machine has ended, and joins again with its token")
	return d.pauseFor(ctx, func() error {
		data, err := d.Dir.MakeData()
		if err != nil {
			return err
		}
		return agent.Enrol(data, e)
	})
}
