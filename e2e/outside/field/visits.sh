# Set-up for fleets that roam. A case sources this in place of ../field/relays.sh.
. "$(dirname "${BASH_SOURCE[0]}")/relays.sh"
needs() { local p; for p; do command -v "$p" > /dev/null || { echo "ERROR: this case needs $p"; exit 2; }; done; }
# resolver HOST ADDRESS NAME,IP[,IP6]...: a name server that knows only those names
resolver() { local h=$1 a=$2 r args=(); shift 2; for r; do args+=("--host-record=$r"); done
  ip netns exec "$U-$h" dnsmasq -k -C /dev/null -R -h -u root --pid-file= --local=/#/ -z -a "$a" "${args[@]}" >> dns.log 2>&1 & PID[dns-$h]=$!; sleep 0.3; }
# hubs: two relays, at 10.77.21.2 and 10.77.22.2
hubs() { host hub1 21; host hub2 22; depot hubs; member hub1; member hub2; relay hub1; relay hub2; }
height() { ml s1 status --json | jq '[.. | .height? // empty][0]'; }
now() { date +%s%3N; }
