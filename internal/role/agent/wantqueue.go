package agent

// Thousands of wants can make more work than a machine has processor time for. From crowdedWants on, they
// therefore take turns, and all other work goes between. A want waits only once, however often it falls due
// meanwhile, so a machine that is late does less for each want and builds up no backlog.
const (
	crowdedWants = 512
	// So many wants have a turn before other work does. The newest must not wait for thousands that came just before it.
	newestAtOnce, oldestAtOnce, failingAtOnce = 14, 14, 4
)

// A wantQueue holds the wants that are due, oldest first. planQueued is posted or running exactly while serving is set.
type wantQueue struct {
	// failing are for machines that have failed lately, or have not answered within wantLimit.
	hopeful, failing []*want
	serving          bool
}

// planInTurn is plan for what traffic or the passing of time asks. A caller that waits for an answer needs no turn.
func (w *want) planInTurn() {
	a, q := w.agent, &w.agent.room.queue
	if len(a.wants) < crowdedWants || len(w.waiters) > 0 {
		w.plan()
		return
	}
	if w.queued {
		return
	}
	w.queued = true
	if _, failed := a.room.failed[w.slot]; failed || a.env.Uptime()-w.began >= wantLimit {
		q.failing = append(q.failing, w)
	} else {
		q.hopeful = append(q.hopeful, w)
	}
	if !q.serving {
		q.serving = true
		a.env.Post(a.planQueued)
	}
}

func (a *Agent) planQueued() {
	q := &a.room.queue
	planSome(&q.hopeful, takeNewest, newestAtOnce)
	planSome(&q.hopeful, takeOldest, oldestAtOnce)
	planSome(&q.failing, takeOldest, failingAtOnce)
	if len(q.hopeful)+len(q.failing) > 0 {
		a.env.Post(a.planQueued)
	} else {
		*q = wantQueue{}
	}
}

func takeOldest(line []*want) (*want, []*want) { return line[0], line[1:] }
func takeNewest(line []*want) (*want, []*want) { return line[len(line)-1], line[:len(line)-1] }

func planSome(line *[]*want, take func([]*want) (*want, []*want), count int) {
	for count > 0 && len(*line) > 0 {
		var w *want
		w, *line = take(*line)
		if w.queued = false; !w.over {
			count--
			w.plan()
		}
	}
}
