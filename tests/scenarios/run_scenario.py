"""Runs one test function in the namespaces that conftest.py has created.

Usage: run_scenario.py FILE FUNCTION JSON_ARGUMENTS
"""

import json
import os
import runpy
import sys
import traceback

from support.assertions import PromiseViolationError

VIOLATION_STATUS = 3


def run_function(path: str, name: str, arguments: str) -> int:
    try:
        runpy.run_path(path)[name](**json.loads(arguments))
    except Exception as error:
        traceback.print_exc()
        return VIOLATION_STATUS if isinstance(error, PromiseViolationError) else 1
    return 0


if __name__ == "__main__":
    # A scenario that shows a hang leaves threads that a regular exit would wait for.
    os._exit(run_function(*sys.argv[1:]))
