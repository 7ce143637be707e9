"""The journal's tables of bugs, which are made from the pages, and a check of all links."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
STATES = ("open", "partly fixed", "fixed")
_BUGS_HEAD = """# Bugs

`./dev journal` writes this page. A new bug's page goes into its area's folder, and begins with its
title, an empty line, and `**Open.**`, `**Partly fixed.**` or `**Fixed.**`.

By area: {areas}.

## Unfinished
[The known issues](../../docs/known-issues.md) say what a user can do about these.

"""


@dataclass(frozen=True)
class Bug:
    page: Path
    title: str
    state: str

    @staticmethod
    def read(page: Path) -> "Bug":
        head = re.match(r"# (.+)\n\n\*\*(Open|Partly fixed|Fixed)\.\*\*", page.read_text())
        if not head:
            raise ValueError(
                f"{page} must begin with its title, an empty line, "
                "and **Open.**, **Partly fixed.** or **Fixed.**"
            )
        return Bug(page, head[1], head[2].lower())

    def link_from(self, folder: Path) -> str:
        return f"[{self.title}]({self.page.relative_to(folder)})"


def _pages(folder: Path) -> list[Path]:
    return sorted(page for page in folder.glob("*.md") if page.name != "README.md")


def indexes(journal: Path) -> dict[Path, str]:
    """What each generated index should hold."""
    texts: dict[Path, str] = {}
    unfinished: list[Bug] = []
    areas: list[str] = []
    folder = journal / "bugs"
    for area in sorted(path for path in folder.iterdir() if path.is_dir()):
        bugs = sorted(map(Bug.read, _pages(area)), key=lambda bug: STATES.index(bug.state))
        rows = "".join(f"| {bug.link_from(area)} | {bug.state} |\n" for bug in bugs)
        head = f"# Bugs: {area.name}\n\n`./dev journal` writes this table.\n\n"
        texts[area / "README.md"] = f"{head}| bug | state |\n| --- | --- |\n{rows}"
        unfinished += [bug for bug in bugs if bug.state != "fixed"]
        areas.append(f"[{area.name}]({area.name}/README.md) ({len(bugs)})")
    unfinished.sort(key=lambda bug: STATES.index(bug.state))
    lines = "".join(f"- {bug.link_from(folder)}: {bug.state}.\n" for bug in unfinished)
    texts[folder / "README.md"] = _BUGS_HEAD.format(areas=", ".join(areas)) + lines
    return texts


def unlisted_pages(journal: Path) -> Iterator[Path]:
    """Pages that the index of their folder, which is written by hand, does not link to."""
    for index in journal.glob("**/README.md"):
        if "bugs" not in index.relative_to(journal).parts:
            text = index.read_text()
            yield from (page for page in _pages(index.parent) if f"]({page.name})" not in text)


def _prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def _anchors(page: Path) -> set[str]:
    titles = re.findall(r"^#+ (.+)", _prose(page), flags=re.M)
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def _files(folder: Path) -> Iterator[Path]:
    for path in sorted(folder.iterdir()):
        if path.is_file():
            yield path
        elif path.name not in ("build", "__pycache__") and not path.name.startswith("."):
            yield from _files(path)


def broken_links(root: Path) -> Iterator[str]:
    """Links of Markdown pages that lead nowhere, and journal pages that other files name."""
    for file in _files(root):
        name = file.relative_to(root)
        if file.suffix == ".patch":  # It names the files of another tree.
            continue
        if file.suffix != ".md":
            named = re.findall(r"\bjournal/[a-z0-9/-]+\.md", file.read_text(errors="replace"))
            yield from (f"{name}: {page}" for page in named if not (root / page).exists())
            continue
        for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", _prose(file))):
            path, _, anchor = link.partition("#")
            target = file.parent / path if path else file
            has_anchors = anchor and target.suffix == ".md"
            if not target.exists() or has_anchors and anchor not in _anchors(target):
                yield f"{name}: {link}"
