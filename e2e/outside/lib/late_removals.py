"""Servers of 0.10.0, and denials that a refill overtakes, on the network of ../restores/net.py."""
from overtaking import *


def found_with_old(net, old, *flags):
    """Founds a network in which some servers run 0.10.0."""
    net.program.update(dict.fromkeys(old, need(os.environ.get("V0_10"), "V0_10 must name a binary of 0.10.0")))
    found(net, *flags)


def overtake(net, *command):
    """Completes a proposal while a refill is being sealed. s4 must be off, so that the pause of s1 widens that moment."""
    late, refill = offer(net, *command), offer(net, "signer", "refill", "s1", on="s1", to="s3")
    net.process["s1"].send_signal(signal.SIGSTOP), threading.Timer(1.2, lambda: net.process["s1"].send_signal(signal.SIGCONT)).start()
    said = at_once(lambda: net.run("s3", "approve", "-y", refill, "--timeout", "8s"), lambda: net.run("s2", "approve", "-y", late, "--timeout", "8s"), 0.6)[1]
    print("the late approval:", said, flush=True)
    return said
