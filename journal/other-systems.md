# The volunteer on other systems

## The problem

Most home GPUs are in Windows machines, and the program built only for Linux. While all four roles were one crate, a volunteer could not be built without the gateway's `fork`.

## The design

It is still one program. The gateway and the auditor are dependencies only on Linux, and the commands of trusted nodes exist only there. A second program for volunteers would have needed a second copy of the options.

| a volunteer needs | on Windows |
| --- | --- |
| to start afresh, after a pause or a move | No process can replace itself. So the first one only runs the program as its child, in a job that dies with it, and runs it again on exit code 75. |
| a lock on its folder | A file `lock` inside it. |
| synced names | There is no such call. |
| private files | They have their folder's rights. |
| hops in shared memory | They go to disk. |

## Toolchains

| tried | result |
| --- | --- |
| Rust's library for `windows-msvc` | The C libraries need Microsoft's SDK, which was not to be had. |
| Debian's compiler, with `std` built from its source, and MinGW | Works, in 4 minutes. ggml is built as for Windows 7, since MinGW 10 lacks a newer type. Its GCC is known not to align the stack for AVX, so the assembler makes all such moves unaligned. |
| Wine 8 | Exits with 53 and says nothing, for want of `bcryptprimitives.dll`. The script makes one of two lines. |
| qemu for arm64 | A paused volunteer died, since the kernel could not run the program that it started afresh. A wrapper with its name mends that. |
| Zig's C compiler for macOS | `cargo check` passes, C libraries included. Linking was not tried, for want of Apple's frameworks. |

## What was seen

`scripts/other-systems`, on the tiny model in two stages. Both stages had this machine's SHA-256 under Wine (AVX-512 VNNI) and under qemu (NEON). Volunteers of each kind joined a pool with a relay, and gave the same checked answer as native ones, also after a pause and after a kill.

None of it has run on real Windows, a real arm64 machine or a Mac. No GPU and no coarse class was tried there.
