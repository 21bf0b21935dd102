// Runs the kernels' own source on the processor, for tests.
//
// Each thread of a block is a coroutine. A warp runs as far ahead of the others as barriers let it, and a
// copy arrives as late as it may, so that a missing barrier or wait gives wrong bits. Blocks run one by one.

#include <setjmp.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <utility>
#include <vector>

using std::max;
using std::min;

struct alignas(16) uint4 { unsigned x, y, z, w; };
struct alignas(16) int4 { int x, y, z, w; };
struct alignas(16) float4 { float x, y, z, w; };
struct Index { unsigned x, y, z; };

static Index threadIdx, blockIdx, blockDim, gridDim;
alignas(128) static unsigned char launch_memory[208 << 10];

namespace emulation {

enum class Wait { WARP, BLOCK, END };

struct Copy {
    void *to;
    const void *from;
    int batch;
};

struct Thread {
    jmp_buf resume;
    bool has_stack;
    Wait wait;
    int exchanges, batches;
    std::vector<Copy> copies;
    std::function<void()> multiplying;
};

static Thread threads[1024];
static jmp_buf launcher;
static void (*body)(const void *);
static const void *arguments;

static void require(bool holds, const char *otherwise) {
    if (!holds) fprintf(stderr, "emulated GPU: %s\n", otherwise), abort();
}

[[noreturn]] __attribute__((noinline)) static void jump(jmp_buf to) { _longjmp(to, 1); }

// The next lane; after the last, this warp's first, or at a barrier that of the next warp that has not ended.
[[noreturn]] static void pass_on(Wait wait) {
    unsigned own = threadIdx.x, next = own + 1;
    require(own % 32 == 0 || threads[own - 1].wait == wait, "a warp's lanes wait for different things");
    if (next % 32 == 0 && wait == Wait::WARP) {
        next -= 32;
    } else if (next % 32 == 0) {
        unsigned ended = 0;
        for (next %= blockDim.x; threads[next].wait == Wait::END; next = (next + 32) % blockDim.x) {
            if (++ended == blockDim.x / 32) jump(launcher);
        }
    }
    threadIdx.x = next;
    jump(threads[next].resume);
}

__attribute__((noinline)) static void wait_for(Wait wait) {
    threads[threadIdx.x].wait = wait;
    if (!_setjmp(threads[threadIdx.x].resume)) pass_on(wait);
}

static void live() {
    if (!_setjmp(threads[threadIdx.x].resume)) jump(launcher);
    for (;;) {
        body(arguments);
        wait_for(Wait::END);
    }
}

// Switching by `swapcontext` would cost a system call, so a context only gives a thread its stack.
static void give_stack(unsigned thread) {
    static ucontext_t context;
    getcontext(&context);
    context.uc_stack = {};
    context.uc_stack.ss_size = 1 << 16;
    context.uc_stack.ss_sp = malloc(context.uc_stack.ss_size);
    makecontext(&context, live, 0);
    threadIdx.x = thread;
    threads[thread].has_stack = true;
    if (!_setjmp(launcher)) setcontext(&context);
}

static void run_block() {
    for (unsigned index = 0; index < blockDim.x; index++) {
        if (!threads[index].has_stack) give_stack(index);
        threads[index].wait = Wait::BLOCK;
        threads[index].exchanges = 0;
        threads[index].copies.clear();
    }
    threadIdx.x = 0;
    if (!_setjmp(launcher)) jump(threads[0].resume);
}

static void launch(void (*kernel)(const void *), const unsigned *grid, unsigned block, const void *given) {
    require(block % 32 == 0 && block > 0, "a block is not whole warps");
    require(grid[0] && grid[1] && grid[2] && grid[1] < 65536 && grid[2] < 65536, "a grid is empty or too large");
    body = kernel, arguments = given;
    gridDim = {grid[0], grid[1], grid[2]}, blockDim = {block, 1, 1};
    for (blockIdx.z = 0; blockIdx.z < grid[2]; blockIdx.z++)
        for (blockIdx.y = 0; blockIdx.y < grid[1]; blockIdx.y++)
            for (blockIdx.x = 0; blockIdx.x < grid[0]; blockIdx.x++) run_block();
}

// Gives each lane what all lanes gave. Two tables take turns, since the first lane goes on before the last has read.
template <class T>
static const T *exchange(const T &own) {
    static T tables[2][32];
    T *table = tables[threads[threadIdx.x].exchanges++ % 2];
    table[threadIdx.x % 32] = own;
    wait_for(Wait::WARP);
    return table;
}

}  // namespace emulation

#define FUNCTION inline
#define __shared__ static
#define KERNEL(name, Arguments, most_threads, blocks)                                                     \
    static void name##_body(const Arguments &a);                                                          \
    extern "C" void name(const unsigned *grid, unsigned block, const void *given, size_t size) {          \
        emulation::require(size == sizeof(Arguments) && block <= most_threads, #name " is launched wrongly"); \
        emulation::launch([](const void *a) { name##_body(*(const Arguments *)a); }, grid, block, given); \
    }                                                                                                     \
    static void name##_body(const Arguments &a)

inline void __syncthreads() { emulation::wait_for(emulation::Wait::BLOCK); }
inline void __syncwarp() { emulation::wait_for(emulation::Wait::WARP); }
inline void __threadfence() {}
inline float __uint_as_float(unsigned bits) { return __builtin_bit_cast(float, bits); }
inline unsigned __float_as_uint(float value) { return __builtin_bit_cast(unsigned, value); }
template <class T> T __ldg(const T *from) { return *from; }
template <class T> T __shfl_xor_sync(unsigned, T own, int step) {
    return emulation::exchange(own)[threadIdx.x % 32 ^ step];
}
template <class T> T atomicExch(T *at, T value) { return std::swap(*at, value), value; }
template <class T> T atomicAdd(T *at, T value) { return atomicExch(at, *at + value); }
template <class T> T atomicMax(T *at, T value) { return atomicExch(at, max(*at, value)); }

inline unsigned __byte_perm(unsigned low, unsigned high, unsigned selectors) {
    unsigned long long bytes = (unsigned long long)high << 32 | low;
    unsigned chosen = 0;
    for (int i = 0; i < 4; i++) chosen |= (unsigned)(bytes >> 8 * (selectors >> 4 * i & 7) & 255) << 8 * i;
    return chosen;
}

// The twins of kernels/instructions.cuh.

inline void multiply(int (&c)[4], const unsigned (&a)[4], unsigned b0, unsigned b1) {
    static short rows[2][16][32], columns[2][8][32];
    int turn = emulation::threads[threadIdx.x].exchanges++ % 2, g = threadIdx.x % 32 / 4, t = threadIdx.x % 4;
    for (int i = 0; i < 4; i++) {
        for (int j = 0; j < 4; j++) rows[turn][g + j % 2 * 8][j / 2 * 16 + 4 * t + i] = (signed char)(a[j] >> 8 * i);
        columns[turn][g][4 * t + i] = (signed char)(b0 >> 8 * i);
        columns[turn][g][16 + 4 * t + i] = (signed char)(b1 >> 8 * i);
    }
    emulation::wait_for(emulation::Wait::WARP);
    for (int j = 0; j < 4; j++) {
        int sum = 0;
        for (int k = 0; k < 32; k++) sum += rows[turn][g + j / 2 * 8][k] * columns[turn][2 * t + j % 2][k];
        c[j] += sum;
    }
}

inline uint4 load_runs(const unsigned char *runs, int lane) {
    const unsigned *words = (const unsigned *)runs + lane;
    return {words[0], words[32], words[64], words[96]};
}

inline uint4 load_once(const uint4 *from) { return *from; }
inline float4 load_fresh(const float4 *from) { return *from; }
inline void prefetch(const void *) {}

inline void start_copy(void *to, const void *from) {
    emulation::Thread &thread = emulation::threads[threadIdx.x];
    memset(to, 0x55, 16);
    thread.copies.push_back({to, from, thread.batches});
}

inline void end_batch_of_copies() { emulation::threads[threadIdx.x].batches++; }

inline void await_all_copies_but_last_batch() {
    emulation::Thread &thread = emulation::threads[threadIdx.x];
    auto copy = thread.copies.begin();
    for (; copy != thread.copies.end() && copy->batch < thread.batches - 1; copy++) memcpy(copy->to, copy->from, 16);
    thread.copies.erase(thread.copies.begin(), copy);
}

#define HAS_WARP_GROUPS

// What the 64 bits of a signal hold here.
struct Signal {
    unsigned char announcers, announced;
    unsigned short rounds;
    int bytes;

    void settle() {
        if (announced == announcers && bytes == 0) announced = 0, rounds++;
    }
};

inline void set_up_signal(unsigned long long *signal, int announcers) {
    *(Signal *)signal = {(unsigned char)announcers, 0, 0, 0};
}
inline void announce(unsigned long long *signal, int bytes) {
    ((Signal *)signal)->announced++, ((Signal *)signal)->bytes += bytes;
}

// It comes at once, and so overwrites whatever is still to be read.
inline void start_bulk_copy(void *to, const void *from, int bytes, unsigned long long *signal) {
    emulation::require(((size_t)to | (size_t)from | bytes) % 16 == 0, "a bulk copy is not aligned");
    memcpy(to, from, bytes);
    ((Signal *)signal)->bytes -= bytes;
    ((Signal *)signal)->settle();
}

inline void await_signal(unsigned long long *signal, int round) {
    for (int tries = 0; emulation::exchange(((Signal *)signal)->rounds)[0] % 2 == round % 2; tries++) {
        emulation::require(tries < 1000, "a signal never comes");
        emulation::wait_for(emulation::Wait::BLOCK);
    }
}

inline void await_all_multiplying_but_last() {}

inline void await_multiplying(int (&)[16][4]) {
    if (auto last = std::exchange(emulation::threads[threadIdx.x].multiplying, nullptr)) last();
}

// It is put off until the next one starts, which is as late as the kernel allows.
inline void start_multiplying(int (&c)[16][4], const unsigned (&a)[4][4], const unsigned char *panels) {
    await_multiplying(c);
    std::array<unsigned[4], 4> operands;
    memcpy(&operands, a, sizeof operands);
    emulation::threads[threadIdx.x].multiplying = [&c, operands, panels] {
        for (int panel = 0; panel < 16; panel++) {
            const unsigned *words = (const unsigned *)(panels + 1024 * panel) + threadIdx.x % 32;
            for (int j = 0; j < 4; j++) multiply(c[panel], operands[j], words[64 * j], words[64 * j + 32]);
        }
    };
}

#include "../../kernels/kernels.cu"
