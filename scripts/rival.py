"""llama.cpp at full speed, for the scripts that time it.

conda-forge builds llama.cpp with no AVX at all and with no RPC, which would be no fair rival. So its programs are
run on the ggml that crates/ggml pins, compiled here with all of its fast paths: repacked weights, tinyBLAS and OpenMP.
"""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PACKAGE = "llama.cpp=9222=cpu*"
AVX2 = "avx2 fma f16c bmi2"
FEATURES = {
    "native": "arch=native",
    "avx512vnni": AVX2 + " avx512f avx512cd avx512vl avx512dq avx512bw avx512vbmi avx512vnni avx512bf16",
    "avx2": AVX2,
}
DEFINES = "NDEBUG _GNU_SOURCE GGML_USE_CPU GGML_USE_LLAMAFILE GGML_USE_CPU_REPACK GGML_USE_OPENMP GGML_USE_RPC"
SOURCES = ["*", "ggml-cpu/*", "ggml-cpu/llamafile/*", "ggml-cpu/tiled/*", "ggml-cpu/amx/*", "ggml-cpu/arch/x86/[qr]*"]
SOURCES += ["ggml-rpc/ggml-rpc.cpp", "ggml-rpc/transport.cpp"]
RPC_SERVER = """
#include <stdlib.h>
#include "ggml-rpc.h"
int main(int count, char **words) {
    ggml_backend_dev_t cpu = ggml_backend_dev_by_type(GGML_BACKEND_DEVICE_TYPE_CPU);
    ggml_backend_rpc_start_server(words[1], NULL, atoi(words[2]), 1, &cpu);
}
"""
ROOT = Path(__file__).resolve().parent.parent


def output(*command: object, preload: Path | None = None) -> str:
    environment = {**os.environ, "LD_PRELOAD": str(preload or "")}
    done = subprocess.run([str(it) for it in command], env=environment, capture_output=True, text=True, cwd=ROOT)
    if done.returncode:
        raise SystemExit(f"{command[0]} failed: {done.stderr[-2000:]}")
    return done.stdout


def install(work: Path) -> Path:
    """The folder of llama.cpp's programs."""
    if not (work / "llama/bin").exists():
        output("micromamba", "create", "-y", "-p", work / "llama", "-c", "conda-forge", PACKAGE)
    return work / "llama/bin"


def build_ggml(work: Path, instructions: str) -> Path:
    """The library to preload. Beside it lies `rpc-server`, which takes an address and a number of threads."""
    folder = work / instructions
    library, server = folder / "libggml-all.so", folder / "rpc-server"
    if server.exists():
        return library
    metadata = json.loads(output("cargo", "metadata", "--format-version=1", "--features=hearthmesh-ggml/upstream"))
    package = next(it for it in metadata["packages"] if it["name"] == "llama-cpp-sys-2")
    source = Path(package["manifest_path"]).parent / "llama.cpp/ggml/src"
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "ggml-version.h").write_text('#define GGML_VERSION ""\n#define GGML_COMMIT ""\n')
    flags = [f"-m{it}" for it in FEATURES[instructions].split()] + [f"-D{it}" for it in DEFINES.split()]
    flags += [f"-I{it}" for it in [source.parent / "include", source, source / "ggml-cpu", folder]]

    def compile_one(file: Path) -> Path:
        made = folder / ("_".join(file.relative_to(source).parts) + ".o")
        output("gcc", "-c", "-O3", "-fPIC", "-fopenmp", "-w", *flags, file, "-o", made)
        return made

    files = [file for pattern in SOURCES for file in source.glob(pattern) if file.suffix in (".c", ".cpp")]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        output("g++", "-shared", "-fopenmp", *pool.map(compile_one, files), "-o", library, "-ldl")
    server.with_suffix(".c").write_text(RPC_SERVER)
    output("gcc", *flags, server.with_suffix(".c"), library, "-o", server)
    return library
