package doctor

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
)

func TestSomethingThatAnswersInAReplicasPlaceIsNotTakenForAStoppedReplica(t *testing.T) {
	portal := httptest.NewUnstartedServer(http.NotFoundHandler())
	portal.Config.ErrorLog = log.New(io.Discard, "", 0)
	portal.StartTLS()
	defer portal.Close()
	plain, stopped := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(nil)
	defer plain.Close()
	stopped.Close()
	key := trusttest.New(1, 1).Replicas[0].Public()
	for server, intercepts := range map[*httptest.Server]bool{portal: true, plain: true, stopped: false} {
		e := &exam{config: home.Config{Coordinators: []home.Coordinator{{Address: server.Listener.Addr().String(), Key: key}}}}
		e.checkReplicas(t.Context())
		if len(e.findings) != 2 || e.findings[1].Level != Failure {
			t.Fatalf("%s: %+v", server.URL, e.findings)
		}
		advice := e.findings[0].Next + e.findings[1].Next
		blames := strings.Contains(advice, "start it") || strings.Contains(advice, "bring back")
		if strings.Contains(advice, "portal") != intercepts || blames == intercepts {
			t.Errorf("%s: %+v", server.URL, e.findings)
		}
	}
}
