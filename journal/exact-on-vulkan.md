# `exact` on Vulkan

**On an H200 it gave the definition's bits at the first try,** for 60 seeds with and without packed dot products, and for a layer and the head of a 70B in W8 and W4. Its speed is not measured. It has also run on lavapipe, Mesa's driver for processors, and has been
compiled, but not run, by Mesa's driver for AMD's cards. `scripts/check-gpu --devices vulkan` checks the bits and times a card.

## The problem

CUDA serves only NVIDIA's cards. Volunteers also have AMD's and Intel's, and the one interface that all their drivers bring is Vulkan. But Vulkan lets a
driver fuse, reorder and round floats as it likes, and each driver compiles the kernels itself. In `exact` one wrong bit is a hit, so
a careless compiler would get an honest volunteer flagged.

## What was chosen

| question | chosen | instead of, and why |
| --- | --- | --- |
| Library | `ash`, with the driver loaded at run time, and committed SPIR-V | WGSL has no `precise`. Compiling GLSL in the build would need a toolkit. |
| Buffers | Addresses in push constants | A bound buffer may be limited to 128 MiB, as lavapipe's is, and a 70B's `gate_up` has 448 MiB. Addresses also make the page table a plain list. The price: nothing on the GPU checks bounds, so the processor checks each page's number. |
| Large things | Matrices are cut into slabs of 1 GiB, and the cache into buffers of whole pages | That is the least that a driver must allocate at once. Small vectors share buffers, since 4,096 allocations may be all. |
| Sums across threads | Atomics on shared memory | Subgroups have 4 to 128 threads, by card. Integer sums need no order, so no kernel knows the size. |
| Long integers to floats | Two exact conversions and one addition | So only an addition has to round as promised. |
| Up to 8 rows | Each weight is read once, straight into registers | Reading is the whole cost. |
| More rows | Tiles of 64 results by 16, 32 or 64 rows, through 8 KiB of shared memory | Every driver has 16 KiB and 128 threads. |
| Two-byte inputs | A row becomes a high and a low line of bytes | The same kernels then serve both precisions. |
| Rows in and out | Decoded and encoded on the processor, by the definition's code | Four times the bytes cross the bus, but there is no second copy. The encoding changed while this was written, and no kernel had to. |
| A batch | One submission for each 512 rows | It bounds the memory for floats, and how long the card is held. |

A device needs Vulkan 1.2, 64-bit integers, buffer addresses, and the promise to round to nearest even. Without one it is absent, and the message says which.
A software device is opened only when asked for by its kind. Packed dot products are used where the driver has them.

## Small tests do not see a fused multiply

A test rewrites one kernel's SPIR-V so that each sum with a product is rounded once, and expects other bits.

The first try put in `fma`, and passed all six seeds. lavapipe apparently splits `fma` into its two steps, so the fault was none. Computing it in doubles made it real.

The wrong guess was that conformance's seeds would then see it at once. A wrong last bit changes a byte only a few times in a million, and a stage's output is bytes.

| fused in | seeds 0 to 5 that fail | deep stages that fail, of 8 |
| --- | --- | --- |
| the gate (`mix_input`) | **0** (and 2 of 24) | 8 |
| a product's norm (`round_input`) | 4 | 8 |
| heads' norms and rotation (`store_heads`) | 3 | 8 |
| attention (`attend`) | 1 (and 5 of 24) | 8 |
| a branch's norm (`add_normalised`) | 1 | 8 |

The deep stage has 8 layers, only 128 wide, and 64 rows. All its inputs are rounded to two bytes, which lets 256 times as many wrong bits through, and later layers spread them.
With one-byte inputs the gate's fault was seen in 6 of 8. So depth and two bytes do what a large shape would, in 0.2 s on lavapipe. Opening a device now runs that stage
with both activations, and every product's kernel, and refuses a driver that differs. Another test reads the SPIR-V, and fails on a float operation without `NoContraction`, or on an inexact function.

## What AMD's compiler makes of it

`RADV_FORCE_FAMILY=navi21 RADV_DEBUG=shaders,shaderstats` has Mesa 22.3 compile for a card that is not there, and print the machine code.
All 19 kernels compile for `polaris10`, `vega20`, `navi21` and `gfx1100` without spills, in at most 60 registers (128 on Polaris, which has no dot product).

- **It fuses despite `precise`,** in 20 places on the two newer cards. In each the factor is 2^22 or 2^24, so the product is exact and no bit changes.
  On the two older ones it uses `v_mad_f32` freely, which is said to round the product first. Only a real card's self-test can confirm that.
- **Attention's sum of values was the slow part.** It took 30 vector instructions for 4 products, so a 70B's prompt at position 2,048 would have spent about as long there as in its matrices.
  The cache now has four positions of a column in one word, and a weight is two bytes: 27 instructions for 16 products.

| inner loop on `navi21` | vector instructions | of them dot products | calculated for an RX 6800 (512 GB/s, 8e12 instructions a second) |
| --- | --- | --- | --- |
| tiles of 64 rows | 142 | 128 | at most 90% of the peak, so 15 ms or more for 512 rows through a 70B's layer |
| one row of W8 | 58 | 16 | bound by memory: 1.7 ms a layer |
| one row of W4 | 153 | 16 | could take 1.3 TB/s, so bound by memory: 0.9 ms a layer |
| eight rows of W4 | 353 | 128 | could take 0.67 TB/s, so barely bound by memory |

These are rooflines from counting, with a 32-bit multiplication as four instructions. They leave out latency, barriers and launches, of which a layer has 14 to 16.

## What was checked

All on lavapipe (Mesa 22.3, LLVM 15), against the definition.

- In CI: nine seeds, with and without packed dot products, and with buffers of 50,000 bytes so that everything is cut; a layer of the 1.7B; a batch of three submissions; sums beyond 32 bits; the planted faults; no driver.
- Once: 100 seeds with packed dot products and 100 without, and a layer and the head of the 135M and of the 70B, in W8 and W4 (`check_vulkan --software bits 100`, 3 minutes on two cores).
- Once: CI's conformance tests with subgroups of 4 threads as well as 8, and under Khronos's validation layer, which said nothing. It cannot follow addresses, so it has not checked the barriers between kernels.

lavapipe runs one kernel at a time and has one kind of memory. So a missing barrier, or a mistake about memory types, would show only on a card.

## Left to do

- Run it on a card. The sizes of tiles, and the change of kernel at 8 rows, are guesses.
- Matrix units (`VK_KHR_cooperative_matrix`) would speed prompts up on newer cards. This lavapipe has none to test with.
- Attention has a workgroup for each head and row. Queries share no reads of the cache, and one stream at a long context fills few of a card's cores.
- It has no checksums. Flipped bits are the engine's guard's to find.
- Apple's GPUs are not listed, since MoltenVK has to be asked for by name, and nobody has checked its floats.
