# A member's laptop moves to a guest network whose gateway is also its resolver and serves the login page. Needs dnsmasq and curl.
. "$(dirname "${BASH_SOURCE[0]}")/visits.sh"
needs dnsmasq curl
# visit GATEWAY
visit() { host core 1; host web 2; found; depot office; member web; hubs
  nat home 3 192.168.3; behind home lap 192.168.3.10; depot laptops; member lap; calls lap web || broken "no call from home"
  nat guest 4 "${1%.*}"; resolver guest "$1" "login.example,$1"
  ip netns exec "$U-guest" socat TCP-LISTEN:80,fork,reuseaddr SYSTEM:'sed -u /^.$/q > /dev/null; echo HTTP/1.0 200 OK; echo; echo login' &
  behind guest other "${1%.*}.78"; within 5 on other curl -fsS -m 2 "http://$1/" || broken "the login page"
  on lap ip link del eth0; plug guest lap "${1%.*}.77"; }
