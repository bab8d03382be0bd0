"""The operator's steps, on the private network of ../trust/small_network.py (3 replicas, 12 signers)."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../trust"))
from small_network import *

AWAY = ["s6", "s7", "s8", "s9", "s10"]  # five of twelve: without them nothing is sealed, and proposals still travel


def say(*words):
    print(*words, flush=True)


def run(w, node, *args, timeout=8, **options):
    done = w.op(node, *args, timeout=timeout, **options)
    say(f"  {node}: {' '.join(args)} -> exit {done['rc']}", done["error"] or "")
    return done


def join(w, node, signer, depot="depot0", name=None):
    """Joins a machine on a token of that signer, and returns the height of its admission."""
    w.spawn(w.clients.serve, node, socket.create_server((address(node, 1), 9000)))
    w.new_agent(node)
    assert w.clients.join(node, name or node, w.op(signer, "token", "create", "--depot", depot)["result"]), node
    return w.clients.who[node]["admitted"]


def proposal_id(done):
    assert done["rc"] == 7, done
    return (done["result"].get("proposals") or [done["result"]])[0]["id"]


def approve(w, id, signers, timeout=3):
    """Approves on each signer in turn, and returns the last answer."""
    for n in signers:
        done = w.op(n, "approve", id, timeout=timeout)
        assert done["rc"] in (0, 5), done
    say(f"  approved on {', '.join(signers)} -> exit {done['rc']}", done["error"] or "")
    return done


def approve_by_file(w, id, proposer, signers, timeout=3):
    for n in signers:
        with open("carried.proposal", "w") as f:
            f.write(w.text("proposal", "export", id, "--dir", proposer))
        done, proposer = w.op(n, "approve", "carried.proposal", timeout=timeout), n
        assert done["rc"] in (0, 5), done
    say(f"  approved by file on {', '.join(signers)} -> exit {done['rc']}", done["error"] or "")
    return done


def sealing_again(w, seconds=40):
    """Waits until a quorum confirms a head and that head has stood for five seconds."""
    deadline, last, since = time.time() + seconds, None, time.time()
    while time.time() < deadline:
        rc, log, _ = w.cli("s0", "log", "--limit", "1", timeout=3)
        if rc != 0 or log != last:
            last, since = log, time.time()
        elif time.time() - since > 5:
            return
        time.sleep(0.5)
    raise AssertionError("sealing did not resume")


def build(checkout, program):
    subprocess.run(["go", "build", "-buildvcs=false", "-o", os.path.abspath(program), f"./e2e/outside/trust/{program}"], cwd=checkout, check=True)


def deny(w, *holds, into="r0"):
    """Offers a replica holds of s11, given as (ticket, machine)."""
    words = ["{}/{identity}/{slot}/{admitted}".format(ticket, **w.clients.who[n]) for ticket, n in holds]
    subprocess.run(["./denier", "s11", f"{address(into)}:7410", *words], check=True)


def state(w, name, node="s0"):
    rc, shown, error = w.cli(node, "show", name, "--local")
    return (shown or {}).get("machine", shown or {}).get("state", error)


def report(w, *names):
    say("  states:", {n: state(w, n) for n in names}, "alarms:", {n: w.status(n)["alarms"] for n in ("s0", "m0")},
        "open proposals:", [p["id"] for p in w.cli("s0", "proposal", "list")[1]])
