package cli

import (
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
	"meshlock/internal/operator/terminal"
)

// service runs the workflows that the commands share with the API, and shows their progress.
func (a *app) service(client *control.Client) service.Service {
	return service.Service{Node: client, Timeout: a.timeout, AllowUnreached: a.allowUnreached, Tell: a.showProgress}
}

func (a *app) showProgress(p control.Progress) {
	switch {
	case p.Note != "":
		a.note("%s", p.Note)
	case p.Task != "":
		if a.bar == nil {
			a.bar = new(terminal.NewProgress(a.errOut, p.Task, p.Total))
		}
		a.bar.Set(p.Done)
	case a.bar != nil:
		a.bar.Close()
		a.bar = nil
	}
}

// catchUp waits, within --timeout, until the signer holds all that was sealed before the call.
func (a *app) catchUp() error { return a.catchUpWithin(a.timeout) }

func (a *app) catchUpWithin(patience time.Duration) error {
	return a.service(a.signer()).CatchUp(a.ctx, patience)
}

// runningStatus is the only status that a command may decide or answer by. It fails while the node's role is down.
func (a *app) runningStatus(client *control.Client) (control.Status, error) {
	return a.service(client).RunningStatus(a.ctx)
}

// awaitSaved waits until a majority of replicas has stored the signer's log.
func (a *app) awaitSaved() error { return a.service(a.signer()).AwaitSaved(a.ctx) }

// poll waits, within --timeout, until done says so or fails.
func (a *app) poll(what string, done func() (bool, error)) error {
	return a.service(nil).Poll(a.ctx, what, done)
}
