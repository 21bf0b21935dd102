// Products of a matrix with lines of signed bytes. A row of input is one line, or two: its low and high bytes.
//
// Both sides are stored as tensor cores take them, in steps of 128 columns. Lane 4g + t has columns
// 32t to 32t + 31 of a step, so that a group of W4 is decoded in one lane and not in four.
// - A strip is 32 rows of the matrix, as two tiles. src/matrix.rs lays it out.
// - A panel is one step of 8 lines, as 8 runs of 128 bytes. See `place_in_panels`.

constexpr int STEP = 128, STRIP = 32, PANEL_LINES = 8, PANEL_BYTES = PANEL_LINES * STEP;
constexpr int PRODUCT_WARPS = 8, PRODUCT_THREADS = 32 * PRODUCT_WARPS;

// Of the four bytes from `column` on. Runs 2j and 2j + 1 are the operands of a step's multiplication j.
FUNCTION Wide place_in_panels(unsigned line, unsigned column, int steps) {
    int t = column % STEP / 32, run = column % 16 / 4 * 2 + column % 32 / 16;
    Wide panel = (Wide)(line / PANEL_LINES) * steps + column / STEP;
    return panel * PANEL_BYTES + run * 128 + line % PANEL_LINES * 16 + t * 4;
}

struct ProductArguments {
    const uint4 *weights;
    const unsigned short *groups;
    const Byte *panels;
    int *sums;
    int steps;
    int lines;
    int stride;
    int unused;
};

// A lane's share of one step of one tile, as it is stored.
template <bool W4>
struct Tile {
    static constexpr int PIECES = W4 ? 2 : 4;
    uint4 pieces[PIECES];
    unsigned groups;

    // Of the first of the two.
    FUNCTION static Wide index(const ProductArguments &a, int strip, int step) {
        return ((Wide)strip * a.steps + step) * 2;
    }

    FUNCTION void load(const ProductArguments &a, Wide index, int first_piece = 0, int count = PIECES) {
        UNROLLED for (int i = first_piece; i < first_piece + count; i++) {
            pieces[i] = load_once(a.weights + lane() + index * (PIECES * 32) + i * 32);
        }
        if (W4) groups = __ldg(a.groups + lane() + index * 32);
    }

    FUNCTION void expand(unsigned (&operands)[4][4]) const {
        UNROLLED for (int i = 0; i < PIECES; i++) {
            unsigned words[4] = {pieces[i].x, pieces[i].y, pieces[i].z, pieces[i].w};
            if (W4) {
                unsigned group = groups >> 8 * i, spacing = (group & 15) + 1;
                unsigned offset = spacing * (37 + 3 * (group >> 4 & 15)) >> 3;
                // Each weight plus 128 fits a byte, so one multiplication expands four.
                unsigned base = (128 - offset) * 0x01010101;
                EACH_OF_FOUR(j) {
                    operands[j][i] = ((words[j] & 0x0F0F0F0F) * spacing + base) ^ 0x80808080;
                    operands[j][i % 2 + 2] = ((words[j] >> 4 & 0x0F0F0F0F) * spacing + base) ^ 0x80808080;
                }
            } else {
                EACH_OF_FOUR(j) operands[i][j] = words[j];
            }
        }
    }
};

// Lane 4g + t has results 4g to 4g + 3 of its strip, for lines 2t and 2t + 1 of each panel.
template <int PANELS>
FUNCTION int4 sums_of_line(const int (&sums)[2][PANELS][4], int panel, int odd) {
    return {sums[0][panel][odd], sums[0][panel][2 + odd], sums[1][panel][odd], sums[1][panel][2 + odd]};
}

// For few lines, where only reading the weights takes time. A block has one strip, and its warps take
// turns at the steps, which keeps enough loads in flight even for a small matrix.
template <bool W4, int PANELS>
FUNCTION void multiply_few(const ProductArguments &a) {
    constexpr int LINES = PANELS * PANEL_LINES;
    __shared__ int4 of_warps[PRODUCT_WARPS][LINES][STRIP / 4];
    int strip = blockIdx.y, first_line = blockIdx.x * LINES, g = lane() / 4, t = lane() % 4;
    int sums[2][PANELS][4] = {};
    Tile<W4> tiles[2] = {};
    Wide index = Tile<W4>::index(a, strip, warp());
    if (warp() < a.steps) {
        UNROLLED for (int tile = 0; tile < 2; tile++) tiles[tile].load(a, index + tile);
    }
    const unsigned *words[PANELS];
    UNROLLED for (int panel = 0; panel < PANELS; panel++) {
        // Lanes without a line of their own read the last, which moves no further bytes.
        int line = min(first_line + panel * PANEL_LINES + g, a.lines - 1);
        words[panel] = (const unsigned *)(a.panels + place_in_panels(line, warp() * STEP + 32 * t, a.steps));
    }
    for (int step = warp(); step < a.steps; step += PRODUCT_WARPS) {
        unsigned inputs[PANELS][8], weights[2][4][4];
        UNROLLED for (int panel = 0; panel < PANELS; panel++) {
            UNROLLED for (int run = 0; run < 8; run++) inputs[panel][run] = __ldg(words[panel] + 32 * run);
            words[panel] += PRODUCT_WARPS * PANEL_BYTES / 4;
        }
        index += 2 * PRODUCT_WARPS;
        UNROLLED for (int tile = 0; tile < 2; tile++) {
            tiles[tile].expand(weights[tile]);
            if (step + PRODUCT_WARPS < a.steps) tiles[tile].load(a, index + tile);
        }
        EACH_OF_FOUR(j) UNROLLED for (int panel = 0; panel < PANELS; panel++) {
            UNROLLED for (int tile = 0; tile < 2; tile++) {
                multiply(sums[tile][panel], weights[tile][j], inputs[panel][2 * j], inputs[panel][2 * j + 1]);
            }
        }
    }
    UNROLLED for (int panel = 0; panel < PANELS; panel++) UNROLLED for (int odd = 0; odd < 2; odd++) {
        of_warps[warp()][panel * PANEL_LINES + 2 * t + odd][g] = sums_of_line(sums, panel, odd);
    }
    __syncthreads();
    for (int line = warp(); line < LINES && first_line + line < a.lines; line += PRODUCT_WARPS) {
        int sum = 0;
        UNROLLED for (int other = 0; other < PRODUCT_WARPS; other++) {
            sum += ((const int *)of_warps[other][line])[lane()];
        }
        a.sums[(Wide)(first_line + line) * a.stride + strip * STRIP + lane()] = sum;
    }
}

constexpr int MANY_PANELS = 16, BUFFERS = 3, BUFFER_BYTES = MANY_PANELS * PANEL_BYTES;

FUNCTION void store_many(const ProductArguments &a, int strip, const int (&sums)[2][MANY_PANELS][4]) {
    UNROLLED for (int panel = 0; panel < MANY_PANELS; panel++) UNROLLED for (int odd = 0; odd < 2; odd++) {
        int line = (blockIdx.x * MANY_PANELS + panel) * PANEL_LINES + lane() % 4 * 2 + odd;
        int *first = a.sums + (Wide)line * a.stride + strip * STRIP + lane() / 4 * 4;
        if (line < a.lines) *(int4 *)first = sums_of_line(sums, panel, odd);
    }
}

FUNCTION void start_copying_panels(const ProductArguments &a, int step) {
    if (step < a.steps) {
        UNROLLED for (int round = 0; round < BUFFER_BYTES / 16 / PRODUCT_THREADS; round++) {
            int byte = (round * PRODUCT_THREADS + threadIdx.x) * 16;
            Wide panel = (Wide)(blockIdx.x * MANY_PANELS + byte / PANEL_BYTES) * a.steps + step;
            Byte *to = launch_memory + step % BUFFERS * BUFFER_BYTES + byte;
            start_copy(to, a.panels + panel * PANEL_BYTES + byte % PANEL_BYTES);
        }
    }
    end_batch_of_copies();
}

// For many lines. A block has 128 of them in shared memory, and each warp has a strip of its own,
// whose weights go straight to its registers.
template <bool W4>
FUNCTION void multiply_many(const ProductArguments &a) {
    int strip = blockIdx.y * PRODUCT_WARPS + warp();
    int sums[2][MANY_PANELS][4] = {};
    Tile<W4> tiles[2];
    start_copying_panels(a, 0);
    start_copying_panels(a, 1);
    UNROLLED for (int tile = 0; tile < 2; tile++) tiles[tile].load(a, Tile<W4>::index(a, strip, 0) + tile);
    for (int step = 0; step < a.steps; step++) {
        await_all_copies_but_last_batch();
        __syncthreads();
        start_copying_panels(a, step + 2);
        if (step + 4 < a.steps && lane() < 8 * Tile<W4>::PIECES) {
            prefetch(a.weights + Tile<W4>::index(a, strip, step + 4) * Tile<W4>::PIECES * 32 + 8 * lane());
        }
        const Byte *panels = launch_memory + step % BUFFERS * BUFFER_BYTES;
        Wide next = Tile<W4>::index(a, strip, min(step + 1, a.steps - 1));
        unsigned weights[2][4][4];
        UNROLLED for (int tile = 0; tile < 2; tile++) {
            tiles[tile].expand(weights[tile]);
            if (W4) tiles[tile].load(a, next + tile);
        }
        UNROLLED for (int half = 0; half < 2; half++) {
            UNROLLED for (int panel = 0; panel < MANY_PANELS; panel++) {
                uint4 inputs = load_runs(panels + panel * PANEL_BYTES + 512 * half, lane());
                UNROLLED for (int tile = 0; tile < 2; tile++) {
                    multiply(sums[tile][panel], weights[tile][2 * half], inputs.x, inputs.y);
                }
                UNROLLED for (int tile = 0; tile < 2; tile++) {
                    multiply(sums[tile][panel], weights[tile][2 * half + 1], inputs.z, inputs.w);
                }
            }
            // There are no registers for two steps of W8, so each half is replaced once it has been used.
            UNROLLED for (int tile = 0; tile < 2; tile++) if (!W4) tiles[tile].load(a, next + tile, 2 * half, 2);
        }
    }
    store_many(a, strip, sums);
}

KERNEL(multiply_8_w8, ProductArguments, PRODUCT_THREADS, 2) { multiply_few<false, 1>(a); }
KERNEL(multiply_8_w4, ProductArguments, PRODUCT_THREADS, 3) { multiply_few<true, 1>(a); }
KERNEL(multiply_16_w8, ProductArguments, PRODUCT_THREADS, 2) { multiply_few<false, 2>(a); }
KERNEL(multiply_16_w4, ProductArguments, PRODUCT_THREADS, 2) { multiply_few<true, 2>(a); }
KERNEL(multiply_32_w8, ProductArguments, PRODUCT_THREADS, 2) { multiply_few<false, 4>(a); }
KERNEL(multiply_32_w4, ProductArguments, PRODUCT_THREADS, 2) { multiply_few<true, 4>(a); }
KERNEL(multiply_128_w8, ProductArguments, PRODUCT_THREADS, 1) { multiply_many<false>(a); }
KERNEL(multiply_128_w4, ProductArguments, PRODUCT_THREADS, 1) { multiply_many<true>(a); }
