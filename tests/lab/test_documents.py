"""Links lead somewhere, and each page of the journal can be found."""

import journal
import pytest

JOURNAL = journal.ROOT / "journal"


def test_no_link_is_broken():
    assert list(journal.broken_links(journal.ROOT)) == []


def test_the_journals_indexes_list_every_page():
    stale = [file for file, text in journal.indexes(JOURNAL).items() if file.read_text() != text]
    assert not stale, "run ./dev journal"
    assert list(journal.unlisted_pages(JOURNAL)) == []


def test_a_missing_page_or_heading_is_found(tmp_path):
    (tmp_path / "a.md").write_text(
        "# A\n[1](b.md#the-cli) [2](b.md#gone) [3](c.md) [4](#a) `[5](d.md)`\n```\n[6](e.md)\n```\n"
    )
    (tmp_path / "b.md").write_text("## The `CLI`\n")
    page = "/".join(["journal", "gone.md"])
    (tmp_path / "c.cc").write_text(f"// See {page}.\n")
    assert list(journal.broken_links(tmp_path)) == [
        "a.md: b.md#gone",
        "a.md: c.md",
        f"c.cc: {page}",
    ]


def test_a_bug_without_a_state_is_refused(tmp_path):
    (tmp_path / "bug.md").write_text("# It broke\n\nSomehow.\n")
    with pytest.raises(ValueError, match="must begin with its title"):
        journal.Bug.read(tmp_path / "bug.md")
