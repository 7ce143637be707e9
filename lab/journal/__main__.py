"""./dev journal: rewrites the tables of bugs, and lists broken links and unlisted pages."""

import sys

from . import ROOT, broken_links, indexes, unlisted_pages

try:
    for index, text in indexes(ROOT / "journal").items():
        index.write_text(text)
except ValueError as error:
    sys.exit(str(error))
faults = [f"broken link in {link}" for link in broken_links(ROOT)]
faults += [f"its folder's index lacks {page}" for page in unlisted_pages(ROOT / "journal")]
sys.exit("\n".join(faults) or None)
