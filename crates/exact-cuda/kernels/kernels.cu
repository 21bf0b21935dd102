// All kernels. After any change in this folder, run scripts/make-ptx.
// src/arguments.rs has the twin of each struct that a kernel is given.

#ifdef __CUDA_ARCH__
#include "instructions.cuh"
#endif

#include "arithmetic.cuh"
#include "product.cuh"
#include "checksums.cuh"
#include "rows.cuh"
#include "experts.cuh"
#include "attention.cuh"

#ifdef HAS_WARP_GROUPS
#include "product_in_groups.cuh"
#endif
