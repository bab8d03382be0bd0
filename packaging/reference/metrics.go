package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/metrics"
)

var metricHeader = regexp.MustCompile(`(?m)^# HELP (meshlock_\w+) (.*)\n# TYPE \w+ (\w+)$`)

// metricsPage scrapes each role in a state in which it serves all of its metrics.
func metricsPage() (*page, error) {
	authority := new(control.Authority)
	roles := []control.Status{
		{Role: "agent", Authority: authority, Agent: &control.AgentStatus{Access: new(control.AccessStatus), Relaying: new(control.Relaying), KeyMade: time.Unix(1, 0)}},
		{Role: "replica", Authority: authority, Replica: new(control.ReplicaStatus)},
		{Role: "signer", Authority: authority, Signer: &control.SignerStatus{Trusted: true, Replicas: 1}},
	}
	type metric struct {
		help, kind string
		roles      []string
	}
	found := map[string]metric{}
	for _, status := range roles {
		server := metrics.NewServer(func(context.Context) (control.Status, error) { return status, nil })
		scrape := httptest.NewRecorder()
		server.Handler.ServeHTTP(scrape, httptest.NewRequestWithContext(context.Background(), http.MethodGet, "/metrics", nil))
		if scrape.Code != http.StatusOK {
			return nil, fmt.Errorf("scraping the %s: %s", status.Role, scrape.Body)
		}
		for _, header := range metricHeader.FindAllStringSubmatch(scrape.Body.String(), -1) {
			name := header[1]
			found[name] = metric{help: header[2], kind: header[3], roles: append(found[name].roles, status.Role)}
		}
	}
	p := newPage("Metrics")
	p.paragraph("Every metric has a `role` label, and an agent's metrics also have a `depot` label. The `access` metrics appear once the network has access rules, " +
		"and the `relay` metrics appear only on relays. [Monitoring](../operations.md#monitoring) says how to serve them.")
	p.table("Metric", "Type", "Roles", "Meaning")
	for _, name := range slices.Sorted(maps.Keys(found)) {
		p.row("`"+name+"`", found[name].kind, strings.Join(found[name].roles, ", "), found[name].help)
	}
	return p, nil
}
