"""Checks the relative links of all Markdown files, and the journal entries that other files cite.

Usage: check_links.py
"""

import functools
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```|^\n(?: {4}[^\n]*\n)+", re.DOTALL | re.MULTILINE)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")


def run_git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=REPOSITORY, text=True).splitlines()


def read_prose(path: Path) -> str:
    return CODE_BLOCK.sub("", path.read_text(encoding="utf-8"))


@functools.cache
def list_anchors(path: Path) -> set[str]:
    """Return the anchors of the headings, spelled as on GitHub."""
    counts = Counter(
        re.sub(r"[^\w -]", "", RELATIVE_LINK.sub("", heading).lower()).replace(" ", "-")
        for heading in HEADING.findall(read_prose(path))
    )
    return {*counts, *(f"{name}-{index}" for name in counts for index in range(1, counts[name]))}


def find_broken_links() -> Iterator[str]:
    for name in run_git("ls-files", "*.md"):
        page = REPOSITORY / name
        for link in RELATIVE_LINK.findall(CODE_SPAN.sub("", read_prose(page))):
            relative_path, _, anchor = link.partition("#")
            target = page.parent / relative_path if relative_path else page
            if not target.exists():
                yield f"{name}: {link}: no such file"
            elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
                yield f"{name}: {link}: no such heading"


def find_broken_citations() -> Iterator[str]:
    for match in run_git("grep", "-I", "-o", "-E", r"journal/[a-z0-9/-]+\.md"):
        name, citation = match.rsplit(":", 1)
        if not (REPOSITORY / citation).exists():
            yield f"{name}: {citation}: no such file"


if __name__ == "__main__":
    sys.exit("\n".join([*find_broken_links(), *find_broken_citations()]) or None)
