"""The rig's claims on huge pages, against a make-believe pool, since the real one is shared."""

import json
import os

import pytest
from rig import hugepages, procfs
from rig.units import MiB


class FakePool(hugepages.Pool):
    pages, limit = 0, 100

    def size(self):
        return FakePool.pages

    unused = size

    def resize_by(self, pages):
        change = min(pages, self.limit - FakePool.pages)
        FakePool.pages += change
        return change


@pytest.fixture(autouse=True)
def pool_of_ten(monkeypatch, tmp_path):
    monkeypatch.setattr(FakePool, "pages", 10)
    monkeypatch.setattr(hugepages, "Pool", FakePool)
    monkeypatch.setattr(hugepages, "_defragment", lambda: None)
    monkeypatch.setattr(hugepages, "_LOCK", tmp_path / "lock")
    monkeypatch.setattr(hugepages, "_LEDGER", tmp_path / "ledger")


def test_the_pool_grows_only_by_what_is_lacking_and_shrinks_back():
    assert hugepages.claim(2 * MiB, 8)
    assert FakePool.pages == 10
    assert hugepages.claim(2 * MiB, 8)
    assert FakePool.pages == 16
    hugepages.release()
    assert FakePool.pages == 10


def test_a_claim_that_cannot_be_met_in_full_takes_nothing():
    assert not hugepages.claim(2 * MiB, 101)
    assert FakePool.pages == 10


def test_a_claim_waits_for_stock_that_another_holds_if_the_pool_cannot_grow(monkeypatch, tmp_path):
    monkeypatch.setattr(FakePool, "limit", 10)
    other = dict(owner=procfs.identity(os.getppid()), page_bytes=2 * MiB)
    stock = other | dict(pages=0, added=10, is_stock=True)
    (tmp_path / "ledger").write_text(json.dumps([stock, other | dict(pages=8, added=0)]))
    assert not hugepages.claim(2 * MiB, 11)

    def give_back(seconds):
        (tmp_path / "ledger").write_text(json.dumps([stock]))

    monkeypatch.setattr("time.sleep", give_back)
    assert hugepages.claim(2 * MiB, 8)


def test_the_claims_of_the_dead_are_given_back_and_those_of_the_living_are_not(tmp_path):
    claims = [
        dict(owner=owner, page_bytes=2 * MiB, pages=added, added=added)
        for owner, added in [([1, "another start time"], 3), (procfs.identity(1), 5)]
    ]
    (tmp_path / "ledger").write_text(json.dumps(claims))
    hugepages.release()
    assert FakePool.pages == 7


def test_pages_that_another_claim_counts_on_are_given_back_when_that_ends(tmp_path):
    claims = [
        dict(owner=[1, "another start time"], page_bytes=2 * MiB, pages=6, added=6),
        dict(owner=procfs.identity(os.getpid()), page_bytes=2 * MiB, pages=8, added=0),
    ]
    (tmp_path / "ledger").write_text(json.dumps(claims))
    assert hugepages.claim(2 * MiB, 0)
    assert FakePool.pages == 8
    hugepages.release()
    assert (FakePool.pages, hugepages.claims()) == (4, [])


def test_a_stock_serves_claims_and_outlasts_them():
    hugepages.stock(2 * MiB, 20)
    if (child := os.fork()) == 0:
        os._exit(not hugepages.claim(2 * MiB, 30) or FakePool.pages != 30)
    assert os.waitpid(child, 0)[1] == 0
    assert hugepages.claim(2 * MiB, 25) and FakePool.pages == 30
    hugepages.release()
    assert (FakePool.pages, hugepages.claims()) == (10, [])
