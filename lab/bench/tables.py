"""Tables of figures, for a terminal or as Markdown."""


def number(value):
    """Three significant digits, or the whole number if it has more. Other values as they are."""
    if isinstance(value, (str, bool)):
        return str(value).lower()
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"


def table(rows, markdown=False):
    """Returns its lines. The first row is the header."""
    if markdown:
        return [f"| {' | '.join(row)} |" for row in (rows[0], ["---"] * len(rows[0]), *rows[1:])]
    widths = [max(map(len, column)) for column in zip(*rows)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
