"""What the scripts here share that cut hosts off, on the steps of ../recheck."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../recheck"))
from mixed import *


def export(c, node, proposal, file):
    with open(file, "w") as f:
        subprocess.run([c.binary, "proposal", "export", proposal, "--dir", node], stdout=f, check=True)
