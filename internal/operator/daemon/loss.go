package daemon

import (
	"errors"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

// stopWaiting answers once the disk has the decision, or has failed at that.
func stopWaiting(a *agent.Agent, _ control.None, done func(control.None, error)) {
	if err := a.StopWaiting(); err != nil {
		done(control.None{}, control.Errorf(control.Refused, "%v", err).WithHint("`meshlock status` says whether it waits for anything else"))
		return
	}
	a.Flush(func() { done(control.None{}, nil) })
}

// reportLoss tells the operator of a machine that waits for the signers what can be done.
func reportLoss(own *agent.Status, status *control.Status) {
	if errors.Is(own.NoTraffic, agent.ErrLostState) {
		status.Agent.Troubles = append(status.Agent.Troubles, control.Trouble{
			Check: "lost state", Serious: true,
			Detail: "this machine may have forgotten a revocation, so it waits for the signers",
			Next:   "let it reach a replica or another depot, or accept the risk with `meshlock agent stop-waiting`",
		})
	}
}
