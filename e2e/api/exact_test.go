package api

import (
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestARequestThatCannotBeReadExactlyIsRefused(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "a", "b")
	mdm := f.permit("mdm", "--may", "tokens,read,revoke")
	mdm.want(400, "/v1/tokens", "{\"depot\": \"K\xf6ln\"}", "-H", "Idempotency-Key: 1")
	mdm.want(400, "/v1/tokens", `{"depot": "K\ud800ln"}`, "-H", "Idempotency-Key: 2")
	mdm.want(400, "/v1/tokens", "{}", "-H", "Idempotency-Key: K\xf6ln")
	mdm.want(400, "/v1/tokens", `{"de-pot": "york"}`, "-H", "Idempotency-Key: 3")
	mdm.says(200, `"uses":1`, "/v1/tokens", `{"uses": null}`, "-H", "Idempotency-Key: 4")
	mdm.want(400, "/v1/machines?depot=K%F6ln", "")
	mdm.want(400, "/v1/machines/K%F6ln", "")
	mdm.want(400, "/v1/revocations", `{"machines": ["a"], "machines": ["b"]}`)
	mdm.want(400, "/v1/revocations", `{"machines": ["a"], "Machines": ["b"]}`)
	mdm.says(200, `"state":"trusted"`, "/v1/machines/b", "")
	mdm.want(200, "/v1/revocations", `{"Machines": ["b"]}`)
}

func TestHeadersAreLimitedTo8KiB(t *testing.T) {
	siem := newFirm(t).permit("siem", "--may", "read")
	siem.want(200, "/v1/permit", "", "-H", "Padding: "+strings.Repeat("x", 7500))
	out, err := siem.curl("/v1/permit", "-H", "Padding: "+strings.Repeat("x", 8<<10), "-w", "%{http_code}").Output()
	if string(out) != "431" {
		t.Errorf("the answer is %s (%v)", out, err)
	}
}

func TestAPermitLearnsNoIdentityOfAnEarlierHolderInAnotherDepot(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "laptop")
	all, york := f.permit("all", "--may", "read,revoke"), f.permit("york", "--may", "revoke", "--depot", "york")
	earlier := decode[control.Machine](t, all.want(200, "/v1/machines/laptop", ""))
	all.want(200, "/v1/revocations", named("laptop"))
	replacement := f.NewNode(home.Agent, "replacement")
	replacement.Name = "laptop"
	harness.Must(replacement.Join(f.ctx, f.run(f.signer, "token", "create", "--depot", "york")))(t)
	f.must(harness.SettleSigners(f.ctx, f.Network))
	all.says(409, earlier.Identity.String(), "/v1/revocations", named("laptop"))
	if said := string(york.want(409, "/v1/revocations", named("laptop"))); strings.Contains(said, earlier.Identity.String()) {
		t.Errorf("york's permit is told %s", said)
	}
}
