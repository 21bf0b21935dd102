// The GPU's own instructions. tests/emulation/ has the same functions for the processor.

#define FUNCTION __device__ __forceinline__
#define KERNEL(name, Arguments, threads, blocks) \
    extern "C" __global__ void __launch_bounds__(threads, blocks) name(const Arguments a)

// As much shared memory as the launch asked for.
extern __shared__ __align__(128) unsigned char launch_memory[];

FUNCTION unsigned shared_address(const void *pointer) { return (unsigned)__cvta_generic_to_shared(pointer); }

// Adds the product of 16 x 32 and 32 x 8 signed bytes to `c`. Lane 4g + t holds
//   in a[0] and a[2], columns 4t.. and 16 + 4t.. of row g, and in a[1] and a[3] those of row g + 8;
//   in b0 and b1, rows 4t.. and 16 + 4t.. of column g;
//   in c[0] and c[1], columns 2t and 2t + 1 of row g, and in c[2] and c[3] those of row g + 8.
FUNCTION void multiply(int (&c)[4], const unsigned (&a)[4], unsigned b0, unsigned b1) {
#if __CUDA_ARCH__ >= 800
    asm("mma.sync.aligned.m16n8k32.row.col.s32.s8.s8.s32 {%0,%1,%2,%3}, {%4,%5,%6,%7}, {%8,%9}, {%0,%1,%2,%3};"
        : "+r"(c[0]), "+r"(c[1]), "+r"(c[2]), "+r"(c[3])
        : "r"(a[0]), "r"(a[1]), "r"(a[2]), "r"(a[3]), "r"(b0), "r"(b1));
#else
#pragma unroll
    for (int i = 0; i < 4; i++) {
        asm("mma.sync.aligned.m8n8k16.row.col.s32.s8.s8.s32 {%0,%1}, {%2}, {%3}, {%0,%1};"
            : "+r"(c[i % 2 * 2]), "+r"(c[i % 2 * 2 + 1])
            : "r"(a[i]), "r"(i < 2 ? b0 : b1));
    }
#endif
}

// Word `lane` of each of four runs of 128 bytes in shared memory.
FUNCTION uint4 load_runs(const unsigned char *runs, int lane) {
    uint4 words;
    asm volatile("ldmatrix.sync.aligned.m8n8.x4.shared.b16 {%0,%1,%2,%3}, [%4];"
                 : "=r"(words.x), "=r"(words.y), "=r"(words.z), "=r"(words.w)
                 : "r"(shared_address(runs + 16 * lane))
                 : "memory");
    return words;
}

// For what is read once, and should not push anything out of the first cache.
FUNCTION uint4 load_once(const uint4 *from) {
    uint4 words;
    asm volatile("ld.global.nc.L1::no_allocate.v4.u32 {%0,%1,%2,%3}, [%4];"
                 : "=r"(words.x), "=r"(words.y), "=r"(words.z), "=r"(words.w)
                 : "l"(from));
    return words;
}

// For what another block of this launch wrote.
FUNCTION float4 load_fresh(const float4 *from) {
    float4 values;
    asm volatile("ld.global.cg.v4.f32 {%0,%1,%2,%3}, [%4];"
                 : "=f"(values.x), "=f"(values.y), "=f"(values.z), "=f"(values.w)
                 : "l"(from)
                 : "memory");
    return values;
}

FUNCTION void prefetch(const void *from) { asm volatile("prefetch.global.L2 [%0];" ::"l"(from)); }

// Starts to copy 16 bytes to shared memory. Turing has to wait for them here.
FUNCTION void start_copy(void *to, const void *from) {
#if __CUDA_ARCH__ >= 800
    asm volatile("cp.async.cg.shared.global [%0], [%1], 16;" ::"r"(shared_address(to)), "l"(from) : "memory");
#else
    *(uint4 *)to = __ldg((const uint4 *)from);
#endif
}

FUNCTION void end_batch_of_copies() {
#if __CUDA_ARCH__ >= 800
    asm volatile("cp.async.commit_group;" ::: "memory");
#endif
}

FUNCTION void await_all_copies_but_last_batch() {
#if __CUDA_ARCH__ >= 800
    asm volatile("cp.async.wait_group 1;" ::: "memory");
#endif
}

#if __CUDA_ARCH__ == 900
#define HAS_WARP_GROUPS

// A round of the signal ends when so many `announcers` have announced bytes, and all of those have come.
FUNCTION void set_up_signal(unsigned long long *signal, int announcers) {
    asm volatile("mbarrier.init.shared::cta.b64 [%0], %1;" ::"r"(shared_address(signal)), "r"(announcers) : "memory");
    asm volatile("fence.proxy.async.shared::cta;" ::: "memory");
}

FUNCTION void announce(unsigned long long *signal, int bytes) {
    asm volatile("mbarrier.arrive.expect_tx.shared::cta.b64 _, [%0], %1;"
                 ::"r"(shared_address(signal)), "r"(bytes)
                 : "memory");
}

FUNCTION void start_bulk_copy(void *to, const void *from, int bytes, unsigned long long *signal) {
    asm volatile("cp.async.bulk.shared::cluster.global.mbarrier::complete_tx::bytes [%0], [%1], %2, [%3];"
                 ::"r"(shared_address(to)), "l"(from), "r"(bytes), "r"(shared_address(signal))
                 : "memory");
}

FUNCTION void await_signal(unsigned long long *signal, int round) {
    unsigned has_ended, tries = 0;
    do {
        // A signal that never comes must fail the launch, and not hang the card.
        if (++tries == 1 << 24) __trap();
        asm volatile("{ .reg .pred p; mbarrier.try_wait.parity.shared::cta.b64 p, [%1], %2; selp.u32 %0, 1, 0, p; }"
                     : "=r"(has_ended)
                     : "r"(shared_address(signal)), "r"(round % 2)
                     : "memory");
    } while (!has_ended);
    __syncwarp();
}

#define SUMS_4(n) "+r"(c[n][0]), "+r"(c[n][1]), "+r"(c[n][2]), "+r"(c[n][3])
#define SUMS_16(n) SUMS_4(n), SUMS_4(n + 1), SUMS_4(n + 2), SUMS_4(n + 3)

// Starts what 4 x 16 calls of `multiply` do, in four warps together. `panels` are 16 in shared memory.
FUNCTION void start_multiplying(int (&c)[16][4], const unsigned (&a)[4][4], const unsigned char *panels) {
    // In units of 16 bytes: where the first run is, how far to the next run, and how far to the next panel.
    unsigned long long layout = (shared_address(panels) & 0x3FFFF) >> 4 | 8ull << 16 | 64ull << 32;
    asm volatile("wgmma.fence.sync.aligned;" ::: "memory");
#pragma unroll
    for (int j = 0; j < 4; j++) {
        asm volatile("wgmma.mma_async.sync.aligned.m64n128k32.s32.s8.s8 {"
                     "%0,%1,%2,%3,%4,%5,%6,%7,%8,%9,%10,%11,%12,%13,%14,%15,"
                     "%16,%17,%18,%19,%20,%21,%22,%23,%24,%25,%26,%27,%28,%29,%30,%31,"
                     "%32,%33,%34,%35,%36,%37,%38,%39,%40,%41,%42,%43,%44,%45,%46,%47,"
                     "%48,%49,%50,%51,%52,%53,%54,%55,%56,%57,%58,%59,%60,%61,%62,%63"
                     "}, {%64,%65,%66,%67}, %68, 1;"
                     : SUMS_16(0), SUMS_16(4), SUMS_16(8), SUMS_16(12)
                     : "r"(a[j][0]), "r"(a[j][1]), "r"(a[j][2]), "r"(a[j][3]), "l"(layout + 16 * j));
    }
    asm volatile("wgmma.commit_group.sync.aligned;" ::: "memory");
}

FUNCTION void await_all_multiplying_but_last() { asm volatile("wgmma.wait_group.sync.aligned 1;" ::: "memory"); }

// Names the sums, so that the compiler reads none of them earlier.
FUNCTION void await_multiplying(int (&c)[16][4]) {
    asm volatile("wgmma.wait_group.sync.aligned 0;" : SUMS_16(0), SUMS_16(4), SUMS_16(8), SUMS_16(12)::"memory");
}
#endif
