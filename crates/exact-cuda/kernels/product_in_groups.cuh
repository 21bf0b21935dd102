// `multiply_many` for Hopper, whose tensor cores reach their full rate only when four warps multiply together.
//
// The copy engine brings both sides to shared memory, AHEAD steps early. Each warp asks for its own weights
// and for two of the panels, and a signal tells when all of a step has come. Nothing else holds warps
// together, so one group expands weights while the other multiplies.
//
// Invariant: a warp asks for step s + AHEAD only after its reading of step s - 1 has ended. So whoever has
// had the signal of step s knows that no warp reads step s - AHEAD - 1 any more, and may fill its buffer.

constexpr int AHEAD = 3, PANEL_BUFFERS = 2 * AHEAD + 1, WEIGHT_BUFFER_BYTES = STRIP * STEP;

template <bool W4>
struct GroupBuffers {
    static constexpr int WEIGHT_BYTES = 2 * Tile<W4>::PIECES * 512, GROUP_BYTES = W4 ? 128 : 0;

    FUNCTION static Byte *panels(int step) { return launch_memory + step % PANEL_BUFFERS * BUFFER_BYTES; }

    FUNCTION static Byte *weights(int step) {
        int buffer = step % AHEAD * PRODUCT_WARPS + warp();
        return launch_memory + PANEL_BUFFERS * BUFFER_BYTES + buffer * WEIGHT_BUFFER_BYTES;
    }

    FUNCTION static void ask_for(const ProductArguments &a, int strip, int step, Wide *signals) {
        if (lane() != 0 || step >= a.steps) return;
        Wide *signal = signals + step % PANEL_BUFFERS, tile = Tile<W4>::index(a, strip, step);
        announce(signal, WEIGHT_BYTES + GROUP_BYTES + 2 * PANEL_BYTES);
        start_bulk_copy(weights(step), a.weights + tile * Tile<W4>::PIECES * 32, WEIGHT_BYTES, signal);
        if (W4) start_bulk_copy(weights(step) + WEIGHT_BYTES, a.groups + tile * 32, GROUP_BYTES, signal);
        UNROLLED for (int i = 0; i < 2; i++) {
            int panel = 2 * warp() + i;
            const Byte *from = a.panels + ((Wide)(blockIdx.x * MANY_PANELS + panel) * a.steps + step) * PANEL_BYTES;
            start_bulk_copy(panels(step) + panel * PANEL_BYTES, from, PANEL_BYTES, signal);
        }
    }

    FUNCTION static Tile<W4> read(int step, int number) {
        Tile<W4> tile = {};
        const uint4 *pieces = (const uint4 *)weights(step) + number * Tile<W4>::PIECES * 32 + lane();
        UNROLLED for (int i = 0; i < Tile<W4>::PIECES; i++) tile.pieces[i] = pieces[32 * i];
        if (W4) tile.groups = ((const unsigned short *)(weights(step) + WEIGHT_BYTES))[32 * number + lane()];
        return tile;
    }
};

template <bool W4>
FUNCTION void multiply_in_groups(const ProductArguments &a) {
    using Buffers = GroupBuffers<W4>;
    __shared__ Wide signals[PANEL_BUFFERS];
    int strip = blockIdx.y * PRODUCT_WARPS + warp();
    if (threadIdx.x < PANEL_BUFFERS) set_up_signal(signals + threadIdx.x, PRODUCT_WARPS);
    __syncthreads();
    for (int step = 0; step < AHEAD; step++) Buffers::ask_for(a, strip, step, signals);

    // Without this wait, or if the loop might not run, the assembler has each multiplication wait for the last.
    int sums[2][MANY_PANELS][4] = {}, step = 0;
    UNROLLED for (int tile = 0; tile < 2; tile++) await_multiplying(sums[tile]);
    do {
        await_signal(signals + step % PANEL_BUFFERS, step / PANEL_BUFFERS);
        unsigned weights[2][4][4];
        UNROLLED for (int tile = 0; tile < 2; tile++) {
            await_all_multiplying_but_last();
            Buffers::read(step, tile).expand(weights[tile]);
            start_multiplying(sums[tile], weights[tile], Buffers::panels(step));
        }
        __syncwarp();
        Buffers::ask_for(a, strip, step + AHEAD, signals);
    } while (++step < a.steps);
    UNROLLED for (int tile = 0; tile < 2; tile++) await_multiplying(sums[tile]);
    store_many(a, strip, sums);
}

KERNEL(multiply_in_groups_w8, ProductArguments, PRODUCT_THREADS, 1) { multiply_in_groups<false>(a); }
KERNEL(multiply_in_groups_w4, ProductArguments, PRODUCT_THREADS, 1) { multiply_in_groups<true>(a); }
