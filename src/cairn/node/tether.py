"""`tether.py PARENT_PID PROGRAM...` runs a program that the kernel kills when the parent dies.

This is a step of its own, since running Python between fork and exec is unsafe beside threads.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1


def die_with(parent: int) -> bool:
    """False if the parent has died already."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    return os.getppid() == parent


if __name__ == "__main__" and die_with(int(sys.argv[1])):
    os.execv(sys.argv[2], sys.argv[2:])
