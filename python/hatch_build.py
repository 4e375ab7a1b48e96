"""Compiles the coppice program into the wheel. GOOS and GOARCH choose another platform."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The program is linked statically, so it runs with any C library and any Python.
PLATFORMS = {
    "linux/amd64": "manylinux_2_17_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux_2_17_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
}


class GoBuild(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        repository = Path(self.root).parent
        if not shutil.which("go") or not (repository / "go.mod").exists():
            raise RuntimeError("building coppice needs Go and the whole repository; a built wheel needs neither")
        settings = subprocess.check_output(["go", "env", "GOOS", "GOARCH"], cwd=repository, text=True)
        platform = "/".join(settings.split())
        if platform not in PLATFORMS:
            raise RuntimeError(f"coppice has no wheel for {platform}, only for {', '.join(PLATFORMS)}")

        self.scratch = tempfile.TemporaryDirectory()
        folder = Path(self.root, "src", "coppice") if version == "editable" else Path(self.scratch.name)
        program = str(folder / "coppice")
        command = ["go", "build", "-trimpath", "-ldflags=-s -w", "-o", program, "./cmd/coppice"]
        subprocess.run(command, cwd=repository, env={**os.environ, "CGO_ENABLED": "0"}, check=True)
        build_data["force_include"][program] = "coppice/coppice"
        build_data["extra_metadata"][str(repository / "LICENSE")] = "LICENSE"
        build_data.update(pure_python=False, tag=f"py3-none-{PLATFORMS[platform]}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.scratch.cleanup()
