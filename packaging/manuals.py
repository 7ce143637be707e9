"""manuals.py PROGRAMS OUT: writes man pages and bash completion from the programs' own --help."""

import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

SECTIONS = {"pageferry": 1, "pageferry-agent": 8, "pageferry-planner": 8}
GUIDES = {1: "cli.md", 8: "configuration.md and fleet.md"}
SIGNALS = [
    ("SIGHUP", "Reload the certificates, or keep the old ones if the new ones are bad"),
    ("SIGTERM, SIGINT", "Stop"),
]
# CLI11 starts descriptions in this column, or on the next line if there is no room.
COLUMN = 30


class Command(NamedTuple):
    words: list
    about: str
    usage: str
    lists: dict  # The (term, description) pairs under each heading.

    def terms(self, heading):
        return [term for term, _ in self.lists.get(heading, [])]


def read_list(heading, lines):
    if heading == "Exit codes":
        return re.findall(r"(\d+) (.+?)(?=  |$)", " ".join(lines))
    pairs = []
    for line, following in zip(lines, [*lines[1:], ""]):
        if line.startswith(" " * COLUMN):
            pairs[-1][1] = f"{pairs[-1][1]} {line.strip()}".strip()
        elif following.startswith(" " * COLUMN):
            pairs.append([line.strip(), ""])
        else:
            pairs.append([line[:COLUMN].strip(), line[COLUMN:]])
    return pairs


def commands(programs, words):
    """Yields the command, and then all its subcommands."""
    text = subprocess.check_output([programs / words[0], *words[1:], "--help"], text=True)
    about, rest = text.split("\nUsage: ")
    usage, *blocks = rest.strip().split("\n\n")
    blocks = {head.rstrip(":"): lines for head, *lines in map(str.splitlines, blocks)}
    lists = {heading: read_list(heading, lines) for heading, lines in blocks.items()}
    yield (command := Command(words, about, " ".join([words[0], *usage.split()[1:]]), lists))
    for name in command.terms("Subcommands"):
        yield from commands(programs, [*words, name])


def roff(text):
    return r"\&" + text.replace("\\", r"\e").replace("-", r"\-")


def items(pairs):
    return [f".TP\n\\fB{roff(term)}\\fR\n{roff(about)}" for term, about in pairs]


def man_page(top, *others):
    name, section = top.words[0], SECTIONS[top.words[0]]
    page = [f'.TH {name.upper()} {section} "" pageferry', ".ad l"]
    page += [".SH NAME", f"{name} \\- {top.about.rstrip('.')}", ".SH SYNOPSIS", roff(top.usage)]
    page += [".SH OPTIONS", *items(top.lists["Options"])]
    page += [".SH COMMANDS"] * bool(others)
    for command in others:
        pairs = command.lists.get("Positionals", []) + command.lists["Options"]
        page += [f".SS {roff(command.usage)}", roff(command.about)]
        page += items(pair for pair in pairs if pair[0] != "-h,--help")
    if "Exit codes" in top.lists:
        page += [".SH EXIT STATUS", *items(top.lists["Exit codes"])]
    if section == 8:
        page += [".SH SIGNALS", *items(SIGNALS)]
    related = "".join(f"{other}({at}), " for other, at in SECTIONS.items() if other != name)
    guides = f"and install.md, {GUIDES[section]} in /usr/share/doc/pageferry/docs"
    return "\n".join([*page, ".SH SEE ALSO", roff(related + guides), ""])


def completion(all_commands):
    """Fills the tables that completion.bash looks things up in."""
    tables = {"WORDS": [], "VALUED": [], "TAKES_VM": []}
    for command in all_commands:
        key = f"['{' '.join(command.words)}']"
        words = command.terms("Subcommands")
        for names, *value in map(str.split, command.terms("Options")):
            words += names.split(",")
            tables["VALUED"] += [f"[{name}]=1" for name in names.split(",") if value]
        tables["WORDS"].append(f"{key}='{' '.join(words)}'")
        if any(re.match(r"(ID_OR_)?VM\b", term) for term in command.terms("Positionals")):
            tables["TAKES_VM"].append(f"{key}=1")
    script = (Path(__file__).parent / "completion.bash.in").read_text()
    for name, entries in tables.items():
        script = script.replace(f"@{name}@", "\n    ".join(sorted(set(entries))))
    return script


def main(programs, out):
    out.mkdir(exist_ok=True)
    for name, section in SECTIONS.items():
        (out / f"{name}.{section}").write_text(man_page(*commands(programs, [name])))
    (out / "pageferry").write_text(completion(commands(programs, ["pageferry"])))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
