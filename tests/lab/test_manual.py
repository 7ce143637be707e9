"""The manual has every key, flag, exit code, metric, alert and `waiting for` text."""

import re
import subprocess

import pytest
from rig import PROGRAMS
from support import ROOT

STRING = r'"((?:[^"\\\n]|\\.)*)"'


def read(*names):
    return "".join((ROOT / name).read_text() for name in names)


def sources(*folders):
    files = (file for folder in folders for file in sorted((ROOT / folder).rglob("*")))
    return [
        file.read_text()
        for file in files
        if file.suffix in (".cc", ".h") and not file.stem.endswith("_test")
    ]


def code_spans(text):
    return re.findall(r"`([^`\n]+)`", text)


def keys_read_by(source):
    keys = re.findall(r'\bin(?:\.\w+\(|, )"([a-z_.]+)"', read(source))
    return set(keys)


def keys_in_samples(text, chosen):
    """The keys that the chosen TOML samples set, or show as a comment."""
    for sample in filter(chosen, re.findall(r"```toml\n(.*?)```", text, re.S)):
        table = ""
        for header, key in re.findall(r"^(?:\[(\w+)\]|#? ?([a-z_.]+) = )", sample, re.M):
            if header:
                table = f"{header}."
            else:
                yield table + key


def compare_keys(source, chosen):
    return lambda text: (keys_read_by(source), set(keys_in_samples(text, chosen)))


def compare_flags(text):
    parsers = "".join(s for s in sources("src") if re.search(r"\badd_(option|flag)\b", s))
    flags = re.findall(r'"(?:-\w,)?(--[a-z][a-z-]*)"', parsers)
    return set(flags), set(re.findall(r"--[a-z][a-z-]*", text))


def exit_codes():
    return set(re.findall(r"^  k\w+ = (\d+),", read("src/cli/exit_code.h"), re.M))


def compare_exit_codes(text):
    return exit_codes(), set(re.findall(r"^\| (\d+) \|", text, re.M))


def compare_metrics(text):
    daemons = "".join(sources("src/agent", "src/daemon", "src/fleet"))
    metrics = re.findall(r'"((?:pageferry|process)_[a-z_]+)"', daemons)
    return set(metrics), set(re.findall(r"^\| `(\w+)` \|", text, re.M))


def compare_alerts(text):
    alerts = re.findall(r"- alert: (\w+)", read("packaging/prometheus/alerts.yml"))
    return set(alerts), set(re.findall(r"^### (\w+)$", text, re.M))


def waiting_phrases():
    """The fixed parts of what `status` can print after "waiting for", less any advice after ";"."""
    code = re.sub(r'"\s*\n\s*"', "", "".join(sources("src")))
    functions = "waiting_for|turn_awaited|describe_outage|unfinished_work"
    places = re.findall(rf"^\S.*::(?:{functions})\(.*\{{\n((?:(?!\}}).*\n)*)", code, re.M)
    setters = r"set_waiting_for\(|(?:waiting_for|turn_awaited|kTheDisk) = "
    places += re.findall(rf'(?:{setters})((?:"[^"\n]*"|[^";\n]|\n(?!\s*\.\w+ =))*)', code)
    for literal in re.findall(STRING, "\n".join(places)):
        for part in re.split(r"\{\d*\}", literal.partition(";")[0]):
            if " " in (phrase := part.strip(" ,:()")):
                yield phrase


def compare_waits(text):
    wanted, spans = set(waiting_phrases()), code_spans(text)
    return wanted, {phrase for phrase in wanted if any(phrase in span for span in spans)}


def is_planners(sample):
    return "[etcd]" in sample


def is_operators(sample):
    return "operator" in sample


def is_agents(sample):
    return not is_planners(sample) and not is_operators(sample)


# For each kind of name: its pages, a function from their text to the names that the sources have
# and those that the text has, and one name that has to be found in the sources.
KINDS = {
    "agent_keys": (
        ["configuration", "fleet"],
        compare_keys("src/agent/config/config.cc", is_agents),
        "link.bulk_dscp",
    ),
    "planner_keys": (
        ["fleet"],
        compare_keys("src/fleet/planner/config.cc", is_planners),
        "limits.big_moves_per_link",
    ),
    "operator_keys": (["fleet"], compare_keys("src/cli/fleet/client.cc", is_operators), "tls.crl"),
    "flags": (["cli", "configuration", "fleet"], compare_flags, "--max-out-per-rack"),
    "exit_codes": (["cli"], compare_exit_codes, "130"),
    "metrics": (["metrics"], compare_metrics, "pageferry_planner_stuck_vms"),
    "alerts": (["runbook"], compare_alerts, "PageferryVmStalled"),
    "waits": (["runbook"], compare_waits, "the disk here, to record the ending"),
}


def text_of(pages):
    return read(*(f"docs/{page}.md" for page in pages))


@pytest.mark.parametrize("kind", KINDS)
def test_the_manual_has_every_name_of_the_sources(kind):
    pages, compare, _ = KINDS[kind]
    wanted, documented = compare(text_of(pages))
    assert sorted(wanted - documented) == [], f"add these to {' or '.join(pages)} in docs/"


@pytest.mark.parametrize("kind", KINDS)
def test_a_line_that_is_removed_from_the_manual_is_missed(kind):
    pages, compare, name = KINDS[kind]
    word = name.rpartition(".")[2]
    rest = "".join(line for line in text_of(pages).splitlines(True) if word not in line)
    wanted, documented = compare(rest)
    assert name in wanted - documented


def test_help_lists_every_exit_code():
    text = subprocess.check_output([PROGRAMS / "pageferry", "--help"], text=True)
    assert set(re.findall(r"  (\d+) ", text.partition("Exit codes:")[2])) == exit_codes()
