// Package metrics serves a node's status to Prometheus and to health checks.
//
// Every figure is read from one control.Status at each scrape, so the metrics
// cannot disagree with `meshlock status`. No label grows with the fleet.
package metrics

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"meshlock/internal/operator/control"
)

const (
	statusTimeout = 3 * time.Second
	maxGathers    = 4
)

// A Source returns the node's status. Its error means that the role is stuck.
type Source func(context.Context) (control.Status, error)

func (source Source) read(ctx context.Context) (control.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return source(ctx)
}

// NewServer serves /metrics, /healthz and /readyz.
func NewServer(source Source) *http.Server {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{source}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	// A compressor takes 800 kB, of which the pool may keep one for each core, to save a few kB.
	mux.Handle("GET /metrics", promhttp.HandlerFor(limitGathers(registry), promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /healthz", check(source, func(*control.Status) string { return "" }))
	mux.HandleFunc("GET /readyz", check(source, (*control.Status).Unhealthy))
	return &http.Server{
		Handler: mux, ConnState: new(callers).track,
		ReadTimeout: 5 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 8 << 10,
	}
}

// limitGathers bounds the scrapes that are being worked out. One that only waits
// for its caller to read does not count.
func limitGathers(registry *prometheus.Registry) prometheus.GathererFunc {
	busy := make(chan struct{}, maxGathers)
	return func() ([]*dto.MetricFamily, error) {
		select {
		case busy <- struct{}{}:
			defer func() { <-busy }()
			return registry.Gather()
		default:
			return nil, errors.New("too many scrapes at once")
		}
	}
}

func check(source Source, fault func(*control.Status) string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch status, err := source.read(r.Context()); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case fault(&status) != "":
			http.Error(w, fault(&status), http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ok")
		}
	}
}

type collector struct{ source Source }

// Describe lists nothing, because the set of metrics depends on the role.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	s, err := c.source.read(context.Background())
	e := emitter{out, prometheus.Labels{"role": s.Role}}
	if s.Agent != nil && s.Agent.Machine != nil {
		e.labels["depot"] = s.Agent.Machine.Depot
	}
	e.buildInfo(s.Release)
	e.flag("ready", "Whether the role can do its job: on a server, whether a change can be sealed now.", err == nil && s.Unhealthy() == "")
	e.counter("restarts_total", "Times that the role was started again after a failure.", float64(s.Restarts))
	// A machine that has departed hears nothing more, so what it last knew would hold alerts up for ever.
	departed := s.Agent != nil && s.Agent.Standing == control.StandingDeparted
	e.alarms(&s, departed) // a failing disk may leave the node with no head to report
	if err != nil || s.Authority == nil || departed {
		return
	}
	e.node(&s)
	if s.Agent == nil {
		e.gauge("machines_suspended", "Machines in the roster that are suspended.", float64(s.Suspended))
	}
	if r := s.Replica; r != nil {
		e.flag("leader", "Whether this replica leads.", r.Leader)
		e.quorum(&s, r.Votes, r.Waiting)
	}
	if signer := s.Signer; signer != nil && signer.Trusted {
		e.gauge("revocation_budget", "Machines that this signer may still revoke or suspend alone.", float64(signer.Budget))
		e.gauge("replicas", "Replicas that the log lists.", float64(len(s.Authority.Replicas)))
		e.gauge("replicas_connected", "Replicas that this signer reaches.", float64(signer.Replicas))
		e.gauge("proposals_waiting", "Proposals that wait for approvals.", float64(signer.Proposals))
		e.quorum(&s, signer.Votes, signer.Waiting)
	}
	if agent := s.Agent; agent != nil {
		e.flag("suspended", "Whether this machine is suspended.", agent.Standing == control.StateSuspended)
		e.gauge("peers", "Peers that this machine has a tunnel to.", float64(agent.Peers))
		e.counter("peers_refused_total", "Peers that the gate turned away.", float64(agent.Refused))
		e.flag("short_of_relays", "Whether this is a root behind NAT with links to fewer than two relays.", agent.ShortOfRelays)
		e.access(agent)
		if agent.Relaying != nil {
			e.relaying(agent.Relaying)
		}
		if !agent.KeyMade.IsZero() {
			e.gauge("node_key_created_timestamp_seconds", "When the node key came into use.", float64(agent.KeyMade.Unix()))
		}
	}
}

type emitter struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (e emitter) buildInfo(release string) {
	e.labelled("version", release).gauge("build_info", "Always 1. Its version is the release that the node runs.", 1)
}

func (e emitter) alarms(s *control.Status, departed bool) {
	for _, kind := range []string{"fork", "branch", "gap", "clone", "disk", "stopped", "unsealed", "lapsed", "withdrawal", "refill", "forward", "certificate"} {
		raised := slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, kind+":") })
		e.flag(kind+"_alarm", "Whether the "+kind+" alarm is raised.", raised && (!departed || kind == "disk"))
	}
}

func (e emitter) node(s *control.Status) {
	e.gauge("head_height", "Height of the verified, durable head.", float64(s.Height))
	e.gauge("epoch", "Number of authority changes so far.", float64(s.Authority.Epoch))
	e.gauge("rules_version", "Version of the log's rules that is in force.", float64(s.Authority.Rules))
	e.gauge("machines", "Machines in the roster.", float64(s.Machines))
	e.gauge("notices", "Denials in force that the log has yet to settle.", float64(s.Denials))
	e.flag("lock_off", "Whether a disablement secret has switched the lock off.", s.LockOff)
	e.flag("stale", "Whether nothing has lately shown the head to be the newest.", s.Stale)
	e.gauge("clock_skew_seconds", "How far the clock is ahead of the network's.", s.ClockSkew.Seconds())
	e.gauge("links", "Open links.", float64(s.Links.Open))
	e.counter("sent_bytes_total", "Bytes sent on links.", float64(s.Links.SentBytes))
	e.counter("received_bytes_total", "Bytes received on links.", float64(s.Links.ReceivedBytes))
}

func (e emitter) relaying(r *control.Relaying) {
	e.gauge("relay_circuits", "Circuits that this relay holds.", float64(r.Circuits))
	e.counter("relay_calls_total", "Calls that this relay has taken from members.", float64(r.Calls))
	e.counter("relay_over_limit_calls_total", "Calls refused because their caller was over its limit.", float64(r.CallsOverLimit))
	e.counter("relay_passed_bytes_total", "Bytes of datagrams that this relay has passed on.", float64(r.Bytes))
	e.counter("relay_over_limit_bytes_total", "Bytes dropped because their sender was over its limit.", float64(r.BytesOverLimit))
}

func (e emitter) quorum(s *control.Status, votes, waiting int) {
	if s.Signer == nil || s.Signer.Replicas > 0 { // a signer hears the others only through a replica
		e.gauge("votes_reachable", "Votes of the signers that this node hears, and that can vote.", float64(votes))
	}
	e.gauge("votes_needed", "Votes that a seal needs.", float64(s.Authority.Quorum))
	e.gauge("votes", "Votes of all current signers.", float64(s.Authority.Votes))
	e.gauge("updates_waiting", "Updates that are not sealed yet.", float64(waiting))
}

func (e emitter) emit(kind prometheus.ValueType, name, help string, value float64) {
	e.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("meshlock_"+name, help, nil, e.labels), kind, value)
}

func (e emitter) gauge(name, help string, value float64) {
	e.emit(prometheus.GaugeValue, name, help, value)
}

func (e emitter) counter(name, help string, value float64) {
	e.emit(prometheus.CounterValue, name, help, value)
}

func (e emitter) flag(name, help string, set bool) {
	if set {
		e.gauge(name, help, 1)
	} else {
		e.gauge(name, help, 0)
	}
}
