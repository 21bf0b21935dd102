# For scripts that build for other systems. Unpacks Debian's Rust, its source and its arm64 library under target/.
work=$PWD/target/other-processors

if [ ! -x "$work/usr/bin/rustc" ]; then
  mkdir -p "$work/lists/partial"
  apt=(apt-get -qq -o Dir::State::lists="$work/lists" -o Dir::Cache="$work" -o APT::Architectures=amd64,arm64)
  "${apt[@]}" update
  needs() { apt-cache -o Dir::State::lists="$work/lists" -o Dir::Cache="$work" depends "$@" | awk '/Depends: lib(std-rust|llvm)/ { print $2 }'; }
  library=$(needs libstd-rust-web-dev)
  (cd "$work" && "${apt[@]}" download rustc-web rust-web-src libstd-rust-web-dev{,:arm64} "$library"{,:arm64} $(needs "$library"))
  for package in "$work"/*.deb; do dpkg -x "$package" "$work"; done
fi

on_arm64="qemu-aarch64 -L /usr/aarch64-linux-gnu"

# for_target TARGET COMMAND...: runs a command of Cargo's with that compiler.
for_target() {
  local mingw=x86_64-w64-mingw32
  LD_LIBRARY_PATH=$work/usr/lib/x86_64-linux-gnu RUSTC=$work/usr/bin/rustc \
    CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUSTFLAGS="--sysroot $work/usr" \
    CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
    CARGO_TARGET_X86_64_PC_WINDOWS_GNU_LINKER=$mingw-gcc-posix \
    CC_x86_64_pc_windows_gnu=$mingw-gcc-posix CXX_x86_64_pc_windows_gnu=$mingw-g++-posix \
    "${@:2}" --target "$1" --target-dir "$work/build"
}
