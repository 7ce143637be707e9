"""What the judges' self-tests share."""


def tell(results: list[tuple[str, bool]]) -> int:
    """Prints what was to be so, and whether it was. Returns the exit code."""
    for text, passed in results:
        print("ok    " if passed else "FAILED", text)
    print(f"{sum(passed for _, passed in results)} of {len(results)} are as they should be.")
    return int(not all(passed for _, passed in results))
