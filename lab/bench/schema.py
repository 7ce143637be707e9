"""Checks of JSON values. A check takes a value and its path, and returns the value."""

import json
import math

from rig.units import parse_size

REQUIRED = object()
OPTIONAL = object()


class ScenarioError(Exception):
    """A scenario file is wrong. The message starts with the key."""


def require(condition, path, complaint):
    if not condition:
        raise ScenarioError(f"{path}: {complaint}")


def such_that(test, wanted):
    def check(value, path):
        require(test(value), path, f"must be {wanted}, not {json.dumps(value)}")
        return value

    return check


def is_number(value):
    return type(value) in (int, float) and math.isfinite(value)


def number(test, wanted):
    return such_that(lambda value: is_number(value) and test(value), f"a number {wanted}")


def integer(least, most=2**32 - 1):
    check = number(
        lambda n: n == int(n) and least <= n <= most, f"that is whole, {least} to {most}"
    )
    return lambda value, path: int(check(value, path))


def one_of(*words):
    return such_that(lambda value: value in words, "one of " + ", ".join(map(json.dumps, words)))


def size(test=lambda _: True, wanted='a size such as "64KiB" or "16GiB"'):
    def is_right(value):
        try:
            return test(parse_size(value))
        except ValueError:
            return False

    return such_that(is_right, wanted)


text = such_that(lambda value: isinstance(value, str), "a string")
boolean = such_that(lambda value: isinstance(value, bool), "true or false")
mapping = such_that(lambda value: isinstance(value, dict), "an object")
positive = number(lambda n: n > 0, "above 0")
not_negative = number(lambda n: n >= 0, "of at least 0")
fraction = number(lambda n: 0 <= n <= 1, "from 0 to 1")


def list_of(check):
    def check_all(values, path):
        require(isinstance(values, list), path, "must be a list")
        return [check(value, f"{path}[{index}]") for index, value in enumerate(values)]

    return check_all


def table(together=lambda result, path: None, **keys):
    """An object. Each key has a check and a default, and `together` checks the keys as a whole."""

    def check_all(value, path):
        prefix = f"{path}." if path else ""
        for key in mapping(value, path or "the file"):
            require(key in keys, prefix + key, "unknown key; the keys are " + ", ".join(keys))
        result = {}
        for key, (check, default) in keys.items():
            require(key in value or default is not REQUIRED, prefix + key, "is missing")
            if key in value or default is not OPTIONAL:
                result[key] = check(value.get(key, default), prefix + key)
        together(result, prefix)
        return result

    return check_all
