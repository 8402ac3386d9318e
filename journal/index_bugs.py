"""Lists the entries of each bugs/AREA directory at the end of its README.md."""

import argparse
import sys
from pathlib import Path

JOURNAL = Path(__file__).parent
INDEX_HEADING = "\n## Index\n"


def format_item(entry: Path) -> str:
    title = entry.read_text(encoding="utf-8").partition("\n")[0]
    if not title.startswith("# "):
        sys.exit(f"{entry}: expected '# TITLE' in the first line, got {title!r}")
    return f"- [{title.removeprefix('# ')}]({entry.name})\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail instead of rewriting an index")
    arguments = parser.parse_args()

    pages = sorted(JOURNAL.glob("bugs/*/README.md"))
    area_directories = {page.parent for page in pages}
    for entry in [*JOURNAL.glob("bug-*.md"), *JOURNAL.glob("bugs/**/*.md")]:
        if entry.parent not in area_directories:
            sys.exit(f"{entry}: expected a bug's entry at journal/bugs/AREA/NAME.md")
    for page in pages:
        actual = page.read_text(encoding="utf-8")
        entries = sorted(set(page.parent.glob("*.md")) - {page})
        introduction = actual.partition(INDEX_HEADING)[0]
        expected = f"{introduction}{INDEX_HEADING}\n{''.join(map(format_item, entries))}"
        if arguments.check and actual != expected:
            sys.exit(f"{page}: the index is outdated; run `python3 journal/index_bugs.py`")
        if actual != expected:
            page.write_text(expected, encoding="utf-8")


if __name__ == "__main__":
    main()
