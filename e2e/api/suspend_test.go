package api

import (
	"testing"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/service"
)

func TestAPermitSuspendsAndResumesWithinItsOwnScope(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "till", "van", "desk")
	f.join("york", "kiosk")
	edr, mdm := f.permit("edr", "--may", "suspend,read", "--depot", "leeds", "--revocations-per-day", "2"), f.permit("mdm", "--may", "revoke")
	for _, path := range []string{"/v1/suspensions", "/v1/resumptions", "/v1/reinstatements"} {
		mdm.want(403, path, named("till"))
		edr.want(404, path, named("kiosk"))
		edr.want(400, path, `{"machines": []}`)
	}
	edr.want(403, "/v1/revocations", named("till"))

	edr.says(200, `"state": ?"none"`, "/v1/suspensions/till", "")
	edr.says(200, `^\{\s*"state": ?"suspended"`, "/v1/suspensions", `{"machines": ["till"], "reason": "INC-43", "actor": "soc"}`)
	progress := decode[service.Progress](t, edr.want(200, "/v1/suspensions/till", ""))
	if s := progress.Machine.Suspended; progress.Stage != service.StageSuspended || !progress.Enforcement.Complete || s.Note.PermitLabel+s.Note.Reason != "edrINC-43" {
		t.Errorf("the progress is %+v", progress)
	}
	edr.says(200, `^\{\s*"state": ?"none"`, "/v1/revocations/till", "")
	edr.says(200, `"unchanged"`, "/v1/suspensions", named("till"))
	edr.says(200, `"name": ?"till"`, "/v1/machines?state=suspended", "")
	edr.says(409, "meshlock resume", "/v1/reinstatements", named("till"))
	if resumed := decode[control.Revocation](t, edr.want(200, "/v1/resumptions", named("till"))); resumed.Machines[0].State != control.StateTrusted {
		t.Errorf("it answered %+v", resumed)
	}

	mdm.want(200, "/v1/revocations", named("van"))
	edr.says(409, "meshlock reinstate", "/v1/resumptions", named("van"))
	edr.says(202, "Reinstate 1 machine in leeds", "/v1/reinstatements", named("van"))
	edr.says(403, "2 machines a day", "/v1/suspensions", named("desk"))

	if events := edr.events("kind=suspend,resume"); len(events) != 2 || events[0].Note.Actor != "soc" || events[1].Kind != "resume" || events[1].Name != "till" {
		t.Errorf("the events are %+v", events)
	}
}
