package vote

import (
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/protocol/wire"
)

// A signer that is restored with its memory does not start, but its clocks leap as after a pause. So after any long
// leap it calls the roll again. If many leapt together they ask the machines, but need no answer: a pause must not take approvers.

// ShortestSleep is the least leap that counts. It is far above lookEvery.
const ShortestSleep = 10 * time.Second

// lookEvery is the pause between an idle signer's looks at its clocks. The machines' time to answer begins only once a leap is seen.
const lookEvery = 100 * time.Millisecond

// awake is when the signer last looked at its clocks.
type awake struct {
	uptime time.Duration
	time   time.Time
}

func (se *Sealer) watchClocks() {
	se.CheckAwake()
	se.env.After(lookEvery, se.watchClocks)
}

// CheckAwake comes before anything by which the signer stands for its head.
func (se *Sealer) CheckAwake() {
	last, now := se.voting.awake, awake{se.env.Uptime(), se.env.Now().Round(0)}
	if se.voting.awake = now; max(now.uptime-last.uptime, now.time.Sub(last.time)) < ShortestSleep {
		return
	}
	se.voting.unbroken = false
	if !se.voter.Doubt() {
		return
	}
	se.env.Log().Info("the signer's clock has leapt, so it asks whether its head is still the latest")
	se.abreastUntil = now.uptime + wire.HealthyLag
	se.voting.rollCall = sealing.NewBriefRollCall(se.env.Entropy(), se.view.Verifier)
	se.drawNonce()
	se.env.Post(se.callRoll)
	se.startup.Wake()
}
