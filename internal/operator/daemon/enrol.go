package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"reflect"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

// join is safe to repeat.
func (d *agentDaemon) join(ctx context.Context, request control.JoinRequest) (control.Machine, error) {
	token, err := trust.ParseToken(request.Token)
	if err != nil {
		return control.Machine{}, control.Errorf(control.Invalid, "%v", err)
	}
	joined, ended, err := d.joinOnce(ctx, token, request.Enrolment)
	if ended {
		joined, _, err = d.joinOnce(ctx, token, request.Enrolment)
	}
	return joined, err
}

// joinOnce succeeds only if the machine then passes the gate. Ended says that it has found its identity gone, so that the next enrolment makes another.
func (d *agentDaemon) joinOnce(ctx context.Context, token *trust.Token, who control.Enrolment) (joined control.Machine, ended bool, err error) {
	err = d.enrol(ctx, token.Network, token.Coordinators, who.Config, func(store disk.Disk, _ meshPlan) error {
		return agent.Enrol(store, agent.Enrolment{Token: token, Name: who.Name, Depot: who.Depot})
	})
	before := errors.Is(err, agent.ErrJoined)
	if err != nil && !before {
		return joined, false, classify(err)
	}
	type outcome struct {
		machine control.Machine
		err     error
	}
	o, err := awaitEnrolled(ctx, d, func(m *machine, done func(outcome, error)) {
		answer := func(err error) {
			machine, err := describeOwn(m.agent, err)
			done(outcome{machine, err}, nil)
		}
		m.agent.Joined(func(_ agent.Admission, err error) {
			if err == nil && before {
				m.agent.Confirm(answer)
			} else {
				answer(err)
			}
		})
	})
	if errors.Is(o.err, trust.ErrVouchCutOff) || errors.Is(o.err, trust.ErrSignerSuspended) {
		o.err = control.Errorf(control.Refused, "%v", o.err).
			WithHint("`meshlock sign --again` on a signer lets it back in; `meshlock leave` and then `join` make it a new machine")
	}
	return o.machine, errors.Is(o.err, agent.ErrDeparted), cmp.Or(err, classify(o.err))
}

// leave also ends a join that has not finished.
func (d *agentDaemon) leave(ctx context.Context, _ control.None) (control.Left, error) {
	status, err := d.runningStatus(ctx)
	if err != nil {
		return control.Left{}, err
	}
	if status.Agent.Machine == nil && status.Agent.Standing != "" {
		if err := d.abandon(ctx); !errors.Is(err, agent.ErrJoined) {
			return control.Left{Abandoned: true}, classify(err)
		}
	}
	left, err := awaitEnrolled(ctx, d, func(m *machine, done func(*mesh, error)) {
		m.agent.Leave(func(err error) { done(m.mesh, err) })
	})
	if err == nil {
		left.AwaitParts()
	}
	return control.Left{}, err
}

// abandonPatience is how long a join has to end, one way or the other, before leave gives up.
const abandonPatience = 3 * time.Second

// abandon erases a join once nothing can come of it. It fails with ErrJoined if the machine is admitted first.
func (d *agentDaemon) abandon(ctx context.Context) error {
	for deadline := time.Now().Add(abandonPatience); ; time.Sleep(50 * time.Millisecond) {
		joined := false
		stopped, err := awaitEnrolled(ctx, d, func(m *machine, done func(bool, error)) {
			joined = m.agent.Status().Credential != nil
			done(m.agent.StopJoining(), nil)
		})
		if err != nil {
			return err
		} else if joined {
			return agent.ErrJoined
		} else if stopped {
			break
		} else if time.Now().After(deadline) {
			return control.Errorf(control.Unavailable, "this machine has asked to join, and may yet be admitted, so it keeps its keys").
				WithHint("repeat this once the signers answer; if that network is gone, stop the agent and delete %s", d.Dir.Data())
		}
	}
	return d.pauseFor(context.WithoutCancel(ctx), func() error {
		store, err := d.Dir.MakeData()
		if err != nil {
			return err
		}
		return agent.Abandon(store)
	})
}

func (d *agentDaemon) apply(ctx context.Context, request control.ApplyRequest) (application trust.Application, err error) {
	genesis, err := home.ParseGenesis([]byte(request.Genesis))
	if err != nil {
		return application, control.Errorf(control.Invalid, "%v", err)
	}
	err = d.enrol(ctx, genesis.Header.Hash(), genesis.Summary.Authority.Coordinators, request.Config, func(store disk.Disk, plan meshPlan) (err error) {
		address := cmp.Or(plan.advertise, plan.listen)
		if trust.CheckAddress(address) != nil {
			return control.Errorf(control.Invalid, "an application must say where other machines reach this one").WithHint("pass --advertise IP:PORT")
		}
		application, err = agent.Apply(store, genesis, request.Name, request.Depot, address, rand.Reader)
		return err
	})
	return application, classify(err)
}

// enrol has record write to the store while the agent is stopped, after saving
// any new settings. It never disturbs a machine that is already in a network, nor
// cuts a host off from a network of its own, from which the operator may be logged in.
func (d *agentDaemon) enrol(ctx context.Context, network trust.Hash, replicas []trust.Coordinator, settings *home.Config,
	record func(disk.Disk, meshPlan) error) error {
	status, err := d.runningStatus(ctx)
	if err != nil {
		return err
	}
	if own := status.Agent; own.Machine != nil && !own.Machine.Gone() {
		if status.Network == network && settings != nil {
			return control.Errorf(control.Refused, "this machine has already joined, as %q, with other settings", own.Machine.Name).
				WithHint("`meshlock agent configure` changes them")
		} else if status.Network == network {
			return agent.ErrJoined
		}
		return control.Errorf(control.Refused, "this machine belongs to network %.16s, not %.16s", status.Network, network).
			WithHint("run `meshlock leave` first; if that network is gone, stop the agent and delete %s", d.Dir.Data())
	}
	return d.pauseFor(ctx, func() error {
		next := *cmp.Or(settings, &d.settings)
		saved, unread := d.Dir.Config()
		if settings == nil && unread == nil && !reflect.DeepEqual(saved, d.saved) {
			next = saved
		}
		plan, err := planMesh(keepingDevice(d.Dir, next))
		if err != nil {
			return control.Errorf(control.Invalid, "%v", err)
		}
		if clashes := append(plan.clashesAhead(), plan.replicaClashes(replicas)...); len(clashes) > 0 {
			return control.Errorf(control.Refused, "%s", clashes[0].Detail).WithHint("%s", clashes[0].Next)
		}
		store, err := d.Dir.MakeData()
		if err == nil && settings != nil {
			err = d.Dir.SaveConfig(next) // first, since an agent that has a token joins by itself
		}
		if err != nil {
			return err
		}
		err = record(store, plan)
		if err == nil || isDiskFault(err) {
			d.settings = next
			d.saved, _ = d.Dir.Config() // as at the start
		} else if settings != nil && unread == nil {
			_ = d.Dir.SaveConfig(saved) // nothing was enrolled, and the refusal is what to report
		}
		return err
	})
}
