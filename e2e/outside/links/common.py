"""What the cases here share: all of ../branchsite/common.py."""
import os, sys
sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from branchsite.common import *
