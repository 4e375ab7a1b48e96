"""The tests run on the installed wheel, against the cluster that COPPICE_SERVER names. See .ci/python."""

import uuid
from collections.abc import Iterator

import pytest

import coppice


@pytest.fixture(scope="session")
def tree() -> Iterator[coppice.Client]:
    with coppice.Client(timeout=120) as client:
        yield client


@pytest.fixture
def name() -> str:
    return f"test-{uuid.uuid4().hex}"


@pytest.fixture
def top(tree: coppice.Client, name: str) -> str:
    tree.mkdir(f"/{name}")
    return f"/{name}"
