package worker

import (
	"crypto/rand"
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/role/agent"
)

// joinPatience is how long a join is watched before the conductor may bring another token.
const joinPatience = time.Second

// Join answers the order of that name.
func (w *Worker) Join(order Joining, joined *Joined) error {
	m, err := w.enrol(order)
	if err != nil {
		return err
	}
	done := make(chan Joined, 1)
	l := m.life.Load()
	l.host.Post(func() {
		l.agent.Joined(func(admission agent.Admission, err error) {
			if err != nil {
				done <- Joined{Refusal: err.Error()}
				return
			}
			m.receipted.Do(func() {
				receipt := record.Receipt{Submission: order.Submission, At: w.clock.Now(), Height: admission.Credential.Admitted, Update: admission.Update}
				if admission.Head.Height == receipt.Height {
					receipt.Block = admission.Head.Hash
				}
				w.record.Add(receipt)
			})
			done <- Joined{Credential: admission.Credential}
		})
	})
	select {
	case *joined = <-done:
	case <-time.After(joinPatience):
	}
	return nil
}

// enrol boots a blank machine with a token, or restarts one that is to use another.
func (w *Worker) enrol(order Joining) (*machine, error) {
	m := w.machine(order.ID)
	if m != nil && (m.token == order.Token || m.credential.Load() != nil) {
		return m, nil
	}
	token, err := trust.ParseToken(order.Token)
	if err != nil {
		return nil, err
	}
	enrolment := agent.Enrolment{Token: token, Name: order.Name, Depot: order.DepotName}
	if m != nil {
		m.power.Lock()
		defer m.power.Unlock()
		m.haltCleanly()
		m.token = order.Token
		if err := agent.Enrol(m.disk, enrolment); err != nil && !errors.Is(err, agent.ErrJoined) {
			return nil, err
		}
		return m, m.boot()
	}
	d, err := w.newDisk(order.ID)
	if err != nil {
		return nil, err
	}
	if err := agent.Enrol(d, enrolment); err != nil {
		return nil, err
	}
	identity, err := agent.Identity(d, rand.Reader)
	if err != nil {
		return nil, err
	}
	m = w.add(order.Place, record.Machine{Role: record.Member, Identity: identity.Public()}, d)
	m.token = order.Token
	w.record.Add(record.Submission{
		ID: order.Submission, Kind: record.Join, Due: order.Due, Identity: m.identity, Machine: &m.ID, Signer: &order.Signer,
	})
	return m, m.powerOn()
}
