"""The build backend (PEP 517). It compiles the coppice program into the wheel; GOOS and GOARCH choose the platform.

It needs only Python and Go, so the package also installs where there is no index to fetch a build tool from.
"""

import base64
import hashlib
import os
import shutil
import stat
import subprocess
import tempfile
import tomllib
import zipfile
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parent

# The program is linked statically, so it runs with any C library and any Python.
PLATFORMS = {
    "linux/amd64": "manylinux_2_17_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux_2_17_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
}


class UnsupportedOperation(Exception):  # noqa: N818
    """PEP 517 gives this name to the refusal to make a source distribution."""


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    raise UnsupportedOperation("the package's source is the whole repository, so build only a wheel")


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    project = tomllib.loads((HERE / "pyproject.toml").read_text())["project"]
    platform, program = compile_program()
    release = f"{project['name']}-{project['version']}"
    files = {f"coppice/{path.name}": path.read_bytes() for path in sorted(HERE.glob("src/coppice/*.*"))}
    files["coppice/coppice"] = program
    files |= {f"{release}.dist-info/{name}": text.encode() for name, text in describe(project, platform).items()}
    record = f"{release}.dist-info/RECORD"
    rows = [f"{name},sha256={digest(data)},{len(data)}" for name, data in files.items()]
    files[record] = lines(*rows, f"{record},,").encode()

    wheel = f"{release}-py3-none-{platform}.whl"
    with zipfile.ZipFile(Path(wheel_directory, wheel), "w") as archive:
        for name, data in files.items():
            member = zipfile.ZipInfo(name)
            member.external_attr = (stat.S_IFREG | (0o755 if data is program else 0o644)) << 16
            archive.writestr(member, data, zipfile.ZIP_DEFLATED)
    return wheel


def compile_program() -> tuple[str, bytes]:
    if not shutil.which("go") or not (REPOSITORY / "go.mod").exists():
        raise RuntimeError("building coppice needs Go and the whole repository; a built wheel needs neither")
    target = "/".join(subprocess.check_output(["go", "env", "GOOS", "GOARCH"], cwd=REPOSITORY, text=True).split())
    if target not in PLATFORMS:
        raise RuntimeError(f"coppice has no wheel for {target}, only for {', '.join(PLATFORMS)}")
    with tempfile.TemporaryDirectory() as scratch:
        command = ["go", "build", "-trimpath", "-ldflags=-s -w", "-o", scratch, "./cmd/coppice"]
        subprocess.run(command, cwd=REPOSITORY, env={**os.environ, "CGO_ENABLED": "0"}, check=True)
        return PLATFORMS[target], Path(scratch, "coppice").read_bytes()


def describe(project: dict[str, Any], platform: str) -> dict[str, str]:
    extras = project["optional-dependencies"]
    groups = {"console_scripts": project["scripts"], **project["entry-points"]}
    return {
        "METADATA": lines(
            "Metadata-Version: 2.1",
            f"Name: {project['name']}",
            f"Version: {project['version']}",
            f"Summary: {project['description']}",
            f"License: {project['license']}",
            f"Requires-Python: {project['requires-python']}",
            *(f"Provides-Extra: {extra}" for extra in extras),
            *(f'Requires-Dist: {need}; extra == "{extra}"' for extra in extras for need in extras[extra]),
        ),
        "WHEEL": lines(
            "Wheel-Version: 1.0",
            "Generator: coppice",
            "Root-Is-Purelib: false",
            *(f"Tag: py3-none-{tag}" for tag in platform.split(".")),
        ),
        "entry_points.txt": "".join(
            lines(f"[{group}]", *map(" = ".join, points.items())) for group, points in groups.items()
        ),
        "LICENSE": (REPOSITORY / "LICENSE").read_text(),
    }


def lines(*texts: str) -> str:
    return "".join(f"{text}\n" for text in texts)


def digest(data: bytes) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
