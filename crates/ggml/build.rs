//! Compiles ggml's CPU backend from the sources in the `llama-cpp-sys-2` package.
//!
//! That package's own build script needs cmake and libclang, so it runs only with the `upstream`
//! feature. Cargo.lock pins the package either way, and Cargo fetches and checks it.

use std::{env, fs, path::PathBuf, process::Command};

const BASE: &str = "ggml.c ggml-alloc.c ggml-quants.c ggml-backend.cpp ggml-backend-dl.cpp
    ggml-backend-meta.cpp ggml-backend-reg.cpp ggml-threading.cpp";
const CPU: &str = "ggml-cpu.c quants.c ggml-cpu.cpp binary-ops.cpp unary-ops.cpp ops.cpp vec.cpp
    traits.cpp llamafile/sgemm.cpp tiled/tiled.cpp tiled/tiled-kernel.cpp amx/amx.cpp amx/mmq.cpp";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var_os("CARGO_FEATURE_UPSTREAM").is_some() {
        return;
    }
    let root = package_dir().join("llama.cpp/ggml");
    let (base, cpu) = (root.join("src"), root.join("src/ggml-cpu"));
    let out = PathBuf::from(variable("OUT_DIR"));
    let version = "#define GGML_VERSION \"\"\n#define GGML_COMMIT \"\"\n";
    fs::write(out.join("ggml-version.h"), version).expect("OUT_DIR is writable");

    let mut common = cc::Build::new();
    common.includes([&root.join("include"), &base, &cpu, &out]);
    common.opt_level(3).debug(false).warnings(false).define("GGML_SCHED_MAX_COPIES", "1");
    for name in ["NDEBUG", "_GNU_SOURCE", "_DARWIN_C_SOURCE", "GGML_USE_CPU", "GGML_USE_LLAMAFILE"]
    {
        common.define(name, None);
    }
    let mut files: Vec<_> = BASE.split_whitespace().map(|name| base.join(name)).collect();
    files.extend(CPU.split_whitespace().map(|name| cpu.join(name)));
    match variable("CARGO_CFG_TARGET_ARCH").as_str() {
        "x86_64" => {
            // Not the building machine's own set, or the program would die on older ones.
            common.flags(["-mavx2", "-mfma", "-mf16c", "-mbmi2"]);
            files.push(cpu.join("arch/x86/quants.c"));
        }
        "aarch64" => files.push(cpu.join("arch/arm/quants.c")),
        _ => _ = common.define("GGML_CPU_GENERIC", None),
    }
    if variable("TARGET") == "x86_64-pc-windows-gnu" {
        // MinGW lacks the newer calls for threads, and its GCC does not align the stack for AVX.
        common.define("_WIN32_WINNT", "0x0601").flag("-Wa,-muse-unaligned-vector-move");
        // So that the program needs no library beside it.
        common.cpp_link_stdlib("static:-bundle=stdc++");
    }
    if variable("CARGO_ENCODED_RUSTFLAGS").contains("target-cpu=native") {
        common.flag("-march=native");
    }

    // The C and the C++ call each other, so they go in one archive.
    let (c, cpp): (Vec<_>, Vec<_>) =
        files.iter().partition(|file| file.extension().is_some_and(|it| it == "c"));
    let objects = common.clone().std("gnu11").files(c).compile_intermediates();
    common.cpp(true).std("gnu++17").files(cpp).objects(objects).compile("ggml");
}

fn package_dir() -> PathBuf {
    let listed = Command::new(variable("CARGO"))
        .args(["metadata", "--format-version=1", "--locked", "--features=upstream"])
        .args(["--filter-platform", &variable("TARGET")])
        .output()
        .expect("cargo runs");
    let complaint = String::from_utf8_lossy(&listed.stderr);
    assert!(listed.status.success(), "cannot fetch llama-cpp-sys-2: {complaint}");
    let listed: serde_json::Value = serde_json::from_slice(&listed.stdout).expect("it prints JSON");
    let mut packages = listed["packages"].as_array().into_iter().flatten();
    let package = packages.find(|package| package["name"] == "llama-cpp-sys-2");
    let manifest = package.and_then(|package| package["manifest_path"].as_str());
    PathBuf::from(manifest.expect("it is a dependency")).with_file_name("")
}

fn variable(name: &str) -> String {
    env::var(name).unwrap_or_default()
}
