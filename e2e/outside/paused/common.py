"""What the scripts here share, on the network of ../storm/outage.py."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "storm"))
from outage import *

STAMP_PRECISION = 5


def withdraw_without_quorum(net, signer, depot, ahead):
    """The command runs on the signer's host, so its wall clock is as far ahead as the signer's."""
    command = subprocess.Popen([net.binary, "--dir", signer, "token", "withdraw", "-y", "--depot", depot, "--timeout", "2s"])
    need(within(10, lambda: len(os.listdir(f"/proc/{command.pid}/task")) > 1), "the command did not start")
    set_clock(command, ahead)
    need(command.wait(30) == 5, "the withdrawal did not exit with 5")
