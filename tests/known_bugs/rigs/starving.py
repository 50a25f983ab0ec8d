"""A machine that is short of CPU, without making it so for the other tests."""

import contextlib
import threading
import time

RUNS_S, RESTS_S = 0.005, 0.195


@contextlib.contextmanager
def starved(process):
    """It gets a fortieth of a core, in turns that are too short for it to be taken for dead."""
    done = threading.Event()

    def take_turns():
        while not done.wait(RUNS_S):
            process.suspend()
            time.sleep(RESTS_S)
            process.resume()

    thread = threading.Thread(target=take_turns)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
