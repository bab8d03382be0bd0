"""What the scripts here share, on the network of ../storm/outage.py."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "storm"))
from outage import *

STAMP_PRECISION = 5
