package hosts

import "testing"

func TestAnAgentThatFallsBackToUserspaceSaysSo(t *testing.T) {
	s := found(t, "10.0.0.1")
	kiosk := s.add("kiosk", 2)
	s.prepare(kiosk)
	const (
		unprivileged = "setpriv --reuid nobody --regid nogroup --clear-groups env -C / meshlock --dir /run/home/agent"
		warning      = "lacks CAP_NET_ADMIN, so it is in userspace mode"
	)
	kiosk.run("install -d -o nobody /run/home")
	contains(t, kiosk.run("%s join --listen :7511 <token 2>&1", unprivileged), warning)
	contains(t, kiosk.run("%s status", unprivileged), warning)
	contains(t, kiosk.run("%s doctor", unprivileged), warning)
	contains(t, kiosk.run("cat /run/home/agent/*log"), warning)
}
