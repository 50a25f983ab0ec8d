"""More seeds for `test_gaps_end_as_the_whole_graph.py`: `python -m tests.rooms.gap_sweep 0 1000`.

Each seed picks its own room version and conditions. The peer always lies.
"""

import argparse
import asyncio
import random
import sys
import tempfile
import traceback
from pathlib import Path

import pytest

from cairn.node.features import load_features
from cairn.rooms.write import parking
from tests.oracle import graphs
from tests.rooms import test_gaps_end_as_the_whole_graph as oracle


def try_seed(seed):
    chance = random.Random(f"conditions {seed}")
    version = chance.choice(oracle.VERSIONS)
    slices, crashes, strands, parks = (chance.random() < p for p in (0.5, 0.4, 0.2, 0.15))
    with pytest.MonkeyPatch.context() as patch, tempfile.TemporaryDirectory() as directory:
        oracle.note_lifted(patch)
        if slices:
            oracle.correct_in_slices(patch, crashes)
        if strands := strands and version != "1":
            patch.setitem(graphs._ACTIONS, graphs.Author._say, 80)
        if parks:
            patch.setattr(parking, "MAX_TIPS", 2)
            patch.setattr(parking, "KEPT_TIPS", 1)
        try:
            asyncio.run(oracle.tell_stories(Path(directory), version, [seed], True, strands))
        except Exception:
            print(f"WRONG {seed=} {version=} {slices=} {crashes=} {strands=} {parks=}")
            print(traceback.format_exc(limit=-2), flush=True)
            return False
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    options = parser.parse_args()
    load_features()
    right = sum(map(try_seed, range(options.first, options.first + options.count)))
    print(f"{options.count - right} of {options.count} rooms are wrong")
    sys.exit(right < options.count)


if __name__ == "__main__":
    main()
