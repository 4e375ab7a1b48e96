"""fsspec's own suite, and the libraries that stand on fsspec."""

import errno
from datetime import UTC, datetime, tzinfo
from pathlib import Path
from typing import Any
from unittest import mock

import dask.array
import fsspec
import numpy
import pandas
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest
import zarr
from fsspec.tests import abstract

import coppice


class TestAbstract(
    abstract.AbstractFixtures,  # type: ignore[misc]
    abstract.AbstractCopyTests,  # type: ignore[misc]
    abstract.AbstractGetTests,  # type: ignore[misc]
    abstract.AbstractPutTests,  # type: ignore[misc]
    abstract.AbstractOpenTests,  # type: ignore[misc]
    abstract.AbstractPipeTests,  # type: ignore[misc]
):
    @pytest.fixture
    def fs(self) -> Any:
        return fsspec.filesystem("coppice", timeout=120)

    @pytest.fixture
    def fs_path(self, top: str) -> str:
        return top


def test_tables_outlast_their_files(tree: coppice.Client, top: str, name: str) -> None:
    fs = fsspec.filesystem("coppice")
    frame = pandas.DataFrame({"depth": numpy.random.default_rng(1).random(30_000), "lane": [1, 2, 3] * 10_000})
    frame.to_parquet(f"coppice://{top}/run/table.parquet")
    frame.to_csv(f"coppice://{top}/run/table.csv.gz", index=False)
    pyarrow.parquet.write_to_dataset(pyarrow.table(frame), f"{top}/run/lanes", ["lane"], filesystem=fs)

    def check(run: str) -> None:
        pandas.testing.assert_frame_equal(pandas.read_parquet(f"coppice://{run}/table.parquet"), frame)
        pandas.testing.assert_frame_equal(pandas.read_csv(f"coppice://{run}/table.csv.gz"), frame)
        lanes = pyarrow.dataset.dataset(f"{run}/lanes", filesystem=fs, partitioning="hive")
        assert sorted(lanes.to_table()["depth"].to_pylist()) == sorted(frame["depth"])

    check(f"{top}/run")
    tree.create_version(name, f"{top}/run")
    fs.rm(f"{top}/run", recursive=True)
    assert fs.ls(top) == []
    check(f"{name}@{top}/run")


@pytest.mark.parametrize("member", ["", "zip://table.parquet::"])
def test_a_table_is_written_to_an_open_file_and_not_to_its_name(
    top: str, member: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    frame, url = pandas.DataFrame({"lane": [1, 2, 3]}), f"{member}coppice://{top}/table"
    with fsspec.open(url, "wb", **({"zip": {"mode": "w"}} if member else {})) as file:
        frame.to_parquet(file)
    assert list(tmp_path.iterdir()) == []
    with fsspec.open(url) as file:
        pandas.testing.assert_frame_equal(pandas.read_parquet(file), frame)


@pytest.mark.filterwarnings("ignore:.*asynchronous")
def test_arrays_outlast_their_files(tree: coppice.Client, top: str, name: str) -> None:
    values = numpy.random.default_rng(2).random((400, 400))
    zarr.create_array(f"coppice://{top}/by-zarr", data=values, chunks=(100, 100))
    dask.array.from_array(values, chunks=200).to_zarr(f"coppice://{top}/by-dask")
    tree.create_version(name, top)
    tree.remove_tree(top)
    assert numpy.array_equal(zarr.open_array(f"coppice://{name}@{top}/by-dask", mode="r")[:], values)
    lazy = dask.array.from_zarr(f"coppice://{top}/by-zarr", storage_options={"at": name})
    assert numpy.array_equal(lazy.compute(scheduler="processes", num_workers=2), values)


def test_an_array_whose_name_is_released_is_not_read_as_zeros(tree: coppice.Client, top: str, name: str) -> None:
    zarr.create_array(f"coppice://{top}/depth.zarr", shape=8, chunks=2, dtype="u1")[:] = 7
    tree.create_version(name, top)
    array = zarr.open_array(f"coppice://{name}@{top}/depth.zarr", mode="r")
    assert array[0] == 7
    tree.release_version(name)
    with pytest.raises(coppice.ExpiredError):
        array[:]


def test_pyarrow_empties_only_what_it_has_listed(tree: coppice.Client, top: str) -> None:
    fs = fsspec.filesystem("coppice", skip_instance_cache=True)
    fs.pipe({f"{top}/run/part-0": b"old", f"{top}/result": b"new"})

    def after_a_move(_path: str) -> bool:
        tree.move(f"{top}/result", f"{top}/run/part-0", replace=True)
        return False

    with fs.client, mock.patch.object(fs, "isdir", after_a_move), pytest.raises(OSError, match="moved there"):
        pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs)).delete_dir_contents(f"{top}/run")
    assert tree.read_bytes(f"{top}/run/part-0") == b"new"


def test_a_version_is_read_and_never_written(tree: coppice.Client, top: str) -> None:
    fs = fsspec.filesystem("coppice")
    old = f"{tree.write_text(f'{top}/a.txt', 'old')}@{top}"
    fs.pipe({f"{top}/a.txt": b"new", f"{top}/b.txt": b"other"})
    assert fs.cat(f"coppice://{old}/*.txt") == {f"{old}/a.txt": b"old"}
    for change in (fs.rm, fs.touch, fs.mkdir, lambda path: fs.mv(path, f"{top}/c")):
        with pytest.raises(OSError, match="cannot be changed") as refusal:
            change(f"{old}/a.txt")
        assert refusal.value.errno == errno.EROFS
    fs.cp(f"{old}/a.txt", f"{top}/b.txt")
    assert fs.cat(top, recursive=True) == {f"{top}/a.txt": b"new", f"{top}/b.txt": b"old"}
    with pytest.raises(coppice.ExpiredError, match="no version"):
        fs.exists(f"mistyped@{top}")
    with pytest.raises(TypeError, match="version"):
        fsspec.filesystem("coppice", version="not the option's name")


def test_a_transaction_is_one_version(tree: coppice.Client, top: str) -> None:
    fs = fsspec.filesystem("coppice")
    with fs.transaction:
        fs.pipe(f"{top}/a", b"a")
        with fs.open(f"{top}/b", "w") as file:
            file.write("b")
        assert fs.ls(top) == []
    assert tree.stat(f"{top}/a").changed == tree.stat(f"{top}/b").changed
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe({f"{top}/c": b"c", f"{top}/a": b"again"}, mode="create")
    fs.pipe(f"{top}/d", b"d")
    assert tree.listdir(top) == ["a", "b", "d"]


def test_the_threads_of_libraries_join_a_transaction(tree: coppice.Client, top: str) -> None:
    fs = fsspec.filesystem("coppice")

    def write(run: str) -> None:
        pyarrow.dataset.write_dataset(pyarrow.table({"n": [1]}), f"{top}/{run}/arrow", format="parquet", filesystem=fs)
        dask.array.ones(2, chunks=1).map_blocks(lambda x: fs.pipe(f"{top}/{run}/dask", b"") or x, dtype=float).compute()
        zarr.create_array(fs.get_mapper(f"{top}/{run}/zarr"), shape=2, dtype="i4")[:] = 1

    write("before")  # Their pools are older than the transaction.
    with fs.transaction:
        write("within")
        assert tree.listdir(top) == ["before"]
    assert tree.listdir(f"{top}/within") == ["arrow", "dask", "zarr"]


def test_moves_and_the_guarded_delete(tree: coppice.Client, top: str) -> None:
    fs = fsspec.filesystem("coppice")
    fs.pipe({f"{top}/run/a.txt": b"a", f"{top}/run/b.txt": b"b"})
    fs.mv(f"{top}/run/*.txt", f"{top}/run/texts")
    fs.mv(f"{top}/run", f"{top}/archive/")
    assert fs.find(top) == [f"{top}/archive/run/texts/a.txt", f"{top}/archive/run/texts/b.txt"]
    assert list(tree.trash(top)) == []
    with pytest.raises(coppice.ConflictError, match="was moved there"):
        fs.rm(f"{top}/archive", recursive=True)
    fs.rm(f"{top}/archive/**", recursive=True, force=True)
    assert fs.find(top) == []


def test_a_directory_is_measured_copied_and_fetched_whole(tree: coppice.Client, top: str, tmp_path: Path) -> None:
    fs = fsspec.filesystem("coppice")
    fs.pipe({f"{top}/run/{i % 3}/{i}": b"four" for i in range(100)})
    tree.symlink("0/0", f"{top}/run/link")
    assert fs.du(f"{top}/run") == sum(fs.du(f"{top}/run", total=False).values())
    assert fs.du(f"{top}/run/0", maxdepth=1) == 34 * 4
    assert fs.du(f"{top}/run/0/0") == 4

    fs.copy(f"{top}/run", f"{top}/new/clone", recursive=True)
    assert len({event.version for event in tree.log(f"{top}/new")}) == 1
    fs.get(f"{top}/new/clone", str(tmp_path / "new/local"), recursive=True)
    assert [path.read_bytes() for path in tmp_path.glob("new/local/*/*")] == [b"four"] * 100

    fs.copy([f"{top}/run/0", f"{top}/run/0/3"], [f"{top}/part", f"{top}/part/3"])
    assert tree.listdir(f"{top}/part") == ["3"]
    fs.copy(f"{top}/run/1/", f"{top}/part", recursive=True)
    assert len(tree.listdir(f"{top}/part")) == 1 + 33


def test_a_walk_takes_no_failure_for_an_empty_directory(top: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def scandir(view: coppice.View, path: str) -> object:
        if path == f"{top}/lane":
            raise coppice.UnavailableError
        return working(view, path)

    fs = fsspec.filesystem("coppice")
    fs.pipe(f"{top}/lane/reads", b"")
    assert list(fs.walk(top)) == [(top, ["lane"], []), (f"{top}/lane", [], ["reads"])]
    assert list(fs.walk(f"{top}/absent")) == []
    working = coppice.View.scandir
    monkeypatch.setattr(coppice.View, "scandir", scandir)
    with pytest.raises(coppice.UnavailableError):
        list(fs.walk(top))


@pytest.mark.parametrize("table", ["table.csv", "table.csv.gz"])
@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_pandas_saves_a_whole_table_or_nothing(top: str, encoding: str, table: str, cache: str) -> None:
    class Unprintable:
        def __str__(self) -> str:
            raise ZeroDivisionError

    url = f"coppice://{top}/{table}"
    pandas.DataFrame({"a": [1]}).to_csv(url, encoding=encoding, index=False)
    with pytest.raises(ZeroDivisionError):
        pandas.DataFrame({"a": [2, Unprintable()]}).to_csv(cache + url, encoding=encoding)
    with fsspec.open(url, compression="infer") as file:
        assert file.read() == "a\n1\n".encode(encoding)


def test_a_dataset_does_not_pass_over_a_linked_file(tree: coppice.Client, top: str) -> None:
    pandas.DataFrame({"a": [1]}).to_parquet(f"coppice://{top}/a.parquet")
    tree.symlink("a.parquet", f"{top}/b.parquet")
    with pytest.raises(ValueError, match="symlink"):
        pandas.read_parquet(f"coppice://{top}")


def test_pandas_adds_no_second_byte_order_mark(tree: coppice.Client, top: str) -> None:
    with fsspec.open(f"coppice://{top}/f", "wb") as file:
        file.write("title\n".encode("utf-16"))
        pandas.DataFrame({"a": [1]}).to_csv(file, encoding="utf-16", index=False)
    assert tree.read_bytes(f"{top}/f") == "title\na\n1\n".encode("utf-16")


@pytest.mark.parametrize("zone", [None, UTC])
def test_a_timestamp_of_pandas_is_a_time(tree: coppice.Client, zone: tzinfo | None) -> None:
    now = datetime.now(zone)
    assert tree.at(pandas.Timestamp(now))._at == tree.at(now)._at
