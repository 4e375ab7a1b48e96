"""The package's modules form layers: no import leads back, not even one for types or inside a function."""

import ast
from collections.abc import Iterator
from graphlib import TopologicalSorter
from importlib.util import resolve_name
from pathlib import Path

import coppice


def imported(source: Path, modules: set[str]) -> Iterator[str]:
    for node in ast.walk(ast.parse(source.read_bytes())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            origin = resolve_name("." * node.level + (node.module or ""), "coppice")
            names = (f"{origin}.{alias.name}" for alias in node.names)
            yield from (name if name in modules else origin for name in names)


def test_imports_form_no_circle() -> None:
    sources = {
        f"coppice.{source.stem}".removesuffix(".__init__"): source
        for source in Path(coppice.__file__).parent.glob("*.py")
    }
    graph = {module: set(imported(source, set(sources))) for module, source in sources.items()}
    assert "coppice._client" in graph["coppice"]
    TopologicalSorter(graph).prepare()  # It raises CycleError, which names the modules.
