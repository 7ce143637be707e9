"""Rules for the layout of the code that no compiler or linter checks."""

import collections
import re

from support import ROOT

NAMESPACE = re.compile(r"namespace ?([\w:]*) \{$")
TYPE = re.compile(r"(?:struct|class|union|enum class|enum) (?:\S+ )?([\w:]+) [:{]")


def linked_types(source):
    """The full names of what a formatted file defines outside its anonymous namespaces."""
    namespaces = []
    for line in source.read_text().splitlines():
        if opened := NAMESPACE.match(line):
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (defined := TYPE.match(line.replace(" final", ""))) and "" not in namespaces:
            yield "::".join([*namespaces, defined[1]])


def test_every_type_is_defined_once():
    """The linker would silently keep the templates of one type for both."""
    homes = collections.defaultdict(list)
    for source in [*ROOT.glob("src/**/*"), *ROOT.glob("lab/**/*")]:
        if source.suffix in (".h", ".cc"):
            for name in linked_types(source):
                homes[name].append(str(source.relative_to(ROOT)))
    assert "pageferry::Layout" in homes
    assert {name: files for name, files in homes.items() if len(files) > 1} == {}


def test_no_file_of_the_tests_imports_a_test():
    imports_a_test = re.compile(r"^\s*(from|import) ([\w.]+\.)?test_", re.MULTILINE)
    files = list(ROOT.glob("tests/**/*.py"))
    assert ROOT / "tests/conftest.py" in files
    assert [file.name for file in files if imports_a_test.search(file.read_text())] == []
