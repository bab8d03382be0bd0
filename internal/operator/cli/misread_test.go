package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"meshlock/internal/operator/control"
)

func TestASheetsDepotUnderAnotherHeadingIsNotPassedOver(t *testing.T) {
	for heading, refused := range map[string]bool{"Depot name,x": true, "x,home_depot": true, "depot,Depot manager": false, "Depot manager,x": false, "Site,x": true, "Store,x": true, "Region,x": true, "x,Use by": true, "restore,storey": false, "notes,houses": false} {
		a := &app{ctx: t.Context(), errOut: io.Discard, in: strings.NewReader("name," + heading + "\ntill,leeds,3\n")}
		if _, err := a.tokenRequests(tokenSheet{path: "-", defaults: control.TokenRequest{Uses: 1, Lifetime: time.Hour}}); (err != nil) != refused {
			t.Errorf("%s: %v", heading, err)
		}
	}
}

func TestATitleThatSeemsToLimitTokensIsRefused(t *testing.T) {
	for title, refused := range map[string]bool{"Expires in: 1h": true, "Use by: Friday": true, "Store: leeds": true, "Depot list: north": false, "Site manager: Anna": false} {
		a := &app{ctx: t.Context(), errOut: io.Discard, in: strings.NewReader(title + "\nname\ntill\n")}
		if _, err := a.tokenRequests(tokenSheet{path: "-", defaults: control.TokenRequest{Uses: 1, Lifetime: time.Hour}}); (err != nil) != refused {
			t.Errorf("%s: %v", title, err)
		}
	}
}

func TestAnAuditAtATimeSaysWhyItCannotReadAPipe(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	w.Close()
	a := &app{ctx: t.Context()}
	if _, err := a.audit(auditQuestion{path: fmt.Sprint("/dev/fd/", r.Fd())}, strings.Repeat("1", 64), "2027-01-01T00:00:00Z"); err == nil || !strings.Contains(err.Error(), "more than once") {
		t.Errorf("got %v", err)
	}
}
