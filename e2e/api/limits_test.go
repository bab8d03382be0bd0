package api

import (
	"bufio"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/api"
	"meshlock/internal/operator/control"
)

func named(machine string) string { return fmt.Sprintf(`{"machines": [%q]}`, machine) }

func TestAPermitKeepsToItsScopesDepotsAndCounts(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "a", "b")
	f.join("hull", "c")
	f.join("york", "secret")
	reader, imaging := f.permit("siem", "--may", "read"), f.permit("imaging")
	north := f.permit("north", "--may", "tokens,read,revoke", "--depot", "Leeds", "--depot", "hull", "--revocations-per-day", "2", "--per-day", "1")
	key := func(text string) []string { return []string{"-H", "Idempotency-Key: " + text} }

	reader.says(403, "scope", "/v1/revocations", named("a"))
	reader.says(403, "scope", "/v1/tokens", "{}", key("1")...)
	for _, path := range []string{"/v1/machines", "/v1/machines/a", "/v1/revocations/a", "/v1/proposals", "/v1/events"} {
		imaging.says(403, "scope", path, "")
	}

	north.says(404, `"effect":"none"`, "/v1/revocations", named("secret"))
	for path, status := range map[string]int{"/v1/machines/secret": 404, "/v1/revocations/secret": 404, "/v1/machines?depot=york": 403, "/v1/events?depot=york": 403, "/v1/proposals": 403} {
		north.want(status, path, "")
	}
	for _, path := range []string{"/v1/machines", "/v1/events", "/v1/machines/c"} {
		if said := string(north.want(200, path, "")); strings.Contains(said, "york") || !strings.Contains(said, "hull") {
			t.Errorf("%s gave %s", path, said)
		}
	}
	north.want(403, "/v1/tokens", "{}", key("1")...)
	north.want(403, "/v1/tokens", `{"depot": "york"}`, key("1")...)
	north.want(200, "/v1/tokens", `{"depot": "hull"}`, key("1")...)
	north.want(200, "/v1/tokens", `{"depot": "hull"}`, key("1")...)
	north.says(409, "other terms", "/v1/tokens", `{"depot": "leeds"}`, key("1")...)
	north.says(403, "a day", "/v1/tokens", `{"depot": "hull"}`, key("2")...)

	north.want(200, "/v1/revocations", named("a"))
	north.says(403, `a day.*"effect":"none"`, "/v1/revocations", `{"machines": ["b", "c"]}`)
	north.want(200, "/v1/revocations", named("c"))
	north.says(200, "already_gone", "/v1/revocations", named("a"))
	f.restartSigner()
	north.says(403, "a day", "/v1/revocations", named("b"))

	var listed []string
	for next := ""; len(listed) == 0 || next != ""; {
		page := decode[struct {
			Machines []control.Machine
			Next     string
		}](t, reader.want(200, strings.TrimSuffix("/v1/machines?state=any&limit=3&after="+next, "&after="), ""))
		for _, m := range page.Machines {
			listed = append(listed, m.Name+" "+m.State)
		}
		next = page.Next
	}
	slices.Sort(listed)
	if got := strings.Join(listed, ", "); got != "a revoked, b trusted, c revoked, secret trusted" {
		t.Errorf("the pages list %s", got)
	}
	if shown := f.run(f.Replicas[0], "show", "a"); !strings.Contains(shown, `permit "north"`) {
		t.Errorf("show gives\n%s", shown)
	}
}

func TestBeyondTheBudgetARevocationIsOnlyProposed(t *testing.T) {
	f := newFirm(t, "--budget", "1", "--approvals", "2")
	f.join("leeds", "a", "b", "c")
	mdm := f.permit("mdm", "--may", "read,revoke")
	mdm.says(200, `^{"state":"none"`, "/v1/revocations/b", "")
	mdm.want(200, "/v1/revocations", named("a"))
	for range 2 {
		mdm.says(202, `"state":"proposed".*"state":"trusted".*"signers_with_budget":\["signer2".*"approvals_missing":1`, "/v1/revocations", `{"machines": ["b"], "reason": "scrapped"}`)
	}
	mdm.says(200, `^{"state":"proposed"`, "/v1/revocations/b", "")
	proposals := decode[struct{ Proposals []control.Review }](t, mdm.want(200, "/v1/proposals", "")).Proposals
	if len(proposals) != 1 {
		t.Fatalf("the proposals are %+v", proposals)
	}
	f.run(f.Signers[1], "approve", "--yes", proposals[0].ID)
	f.must(harness.SettleSigners(f.ctx, f.Network))
	mdm.says(200, `^{"state":"revoked".*"by":\["signer1","signer2"\],"note":{"reason":"scrapped"`, "/v1/revocations/b", "")
}

func TestARevocationNeedsNoQuorumAndSaysThatItIsNotSealed(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "stolen", "till")
	mdm := f.permit("mdm", "--may", "read,revoke")
	f.Replicas[0].Kill()
	mdm.says(503, `"effect":"spreading"`, "/v1/revocations?timeout=8", named("stolen"))
	mdm.says(200, `^{"state":"blocked".*"complete":true,"machines":1,"confirmed":1`, "/v1/revocations/stolen", "")
	mdm.says(503, "local=true", "/v1/machines?timeout=1", "")
	mdm.says(200, `"state":"blocked"`, "/v1/machines?local=true", "")
	f.must(f.Replicas[0].Start())
	mdm.says(200, `"receipt"`, "/v1/revocations", named("stolen"))
	mdm.says(200, `"permit_label":"mdm"`, "/v1/machines/stolen", "")
}

func TestAWithdrawalEndsAPermitAndItsStream(t *testing.T) {
	f := newFirm(t)
	siem := f.permit("siem", "--may", "read")
	follower := siem.curl("/v1/events?follow=true", "-N")
	stream := bufio.NewReader(harness.Must(follower.StdoutPipe())(t))
	f.must(follower.Start())
	harness.Must(stream.ReadString('\n'))(t)
	f.run(f.Signers[2], "permit", "withdraw", "--yes", decode[control.Permit](t, siem.want(200, "/v1/permit", "")).Key.String())
	rest := string(harness.Must(io.ReadAll(stream))(t))
	if err := follower.Wait(); err == nil || !strings.Contains(rest, "unauthenticated") || strings.Contains(rest, "withdraw-token") {
		t.Errorf("the stream ended with %v, after %s", err, rest)
	}
	siem.want(401, "/v1/permit", "")
}

func TestBadRequestsAreRefusedAndChangeNothing(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "till")
	mdm := f.permit("mdm", "--may", "tokens,read,revoke")
	for _, header := range []string{"X: none", "Authorization: Bearer nonsense", "Authorization: Bearer meshlock-permit-1-" + strings.Repeat("A", 43)} {
		stranger := &caller{f, mdm.file, header}
		stranger.want(401, "/v1/revocations", named("till"))
		stranger.want(401, "/v1/nothing", "")
	}
	large := filepath.Join(f.Dir, "large.json")
	f.must(os.WriteFile(large, []byte(named(strings.Repeat("x", 130<<10))), 0o600))
	for _, body := range []string{"till", "{}", "null", `{"machine": "till"}`, named("till") + "{}", "@" + large, fmt.Sprintf(`{"machines": ["till"], "reason": "%0201d"}`, 0)} {
		mdm.want(400, "/v1/revocations", body)
	}
	for _, path := range []string{"machines?depot=", "machines?deopt=leeds", "machines?limit=0", "machines?state=lost", "machines?local=1", "events?after=noon", "events?kind=x", "revocations/till?timeout=301"} {
		mdm.want(400, "/v1/"+path, "")
	}
	mdm.says(400, "Idempotency-Key", "/v1/tokens", "{}")
	mdm.want(400, "/v1/tokens", `{"uses": 0}`, "-H", "Idempotency-Key: 1")
	mdm.want(404, "/v1/proposals", "{}")
	mdm.says(200, `"state":"trusted"`, "/v1/machines/till", "")

	// A stranger's connection carries one request, and an address that has shown no permit gets only so many.
	const requests = 400
	out, _ := (&caller{f, mdm.file, "X: none"}).curl(fmt.Sprintf("/v1/permit?n=[1-%d]", requests), "--interface", f.Replicas[0].IP.String()).Output()
	if answered := strings.Count(string(out), "unauthenticated"); answered < 100 || answered == requests {
		t.Errorf("%d of a stranger's %d requests were answered", answered, requests)
	}
}

func TestASignerServesTheFirmsOwnCertificate(t *testing.T) {
	f := newFirm(t)
	mdm := f.permit("mdm")
	own := harness.Must(api.SelfSigned(trust.NewKey([32]byte{1}), f.signer.IP.String()))(t)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: own.Certificate[0]})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: harness.Must(x509.MarshalPKCS8PrivateKey(own.PrivateKey))(t)})
	file := filepath.Join(f.Dir, "api.pem")
	f.must(os.WriteFile(file, append(certificate, key...), 0o600))
	f.restartSigner("--api-certificate", file)
	(&caller{f, file, mdm.header}).want(200, "/v1/permit", "")
	if a := mdm.try("/v1/permit", ""); a.status != 0 {
		t.Errorf("curl took another certificate than the one that it pins, and got %d", a.status)
	}
}
