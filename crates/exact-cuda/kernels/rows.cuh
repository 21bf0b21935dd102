// All that happens to whole rows between products.

constexpr float SQUARE_UNIT = 1.0f / (ONE_BYTE_TOP * ONE_BYTE_TOP);

struct CodingArguments {
    float *floats;
    unsigned *bytes;
    unsigned short *scales;
    Wide count;
};

FUNCTION float scale_of(unsigned bits) { return __uint_as_float(min(bits << 16, __float_as_uint(LARGEST))); }

KERNEL(decode, CodingArguments, 256, 1) {
    Wide at = ((Wide)blockIdx.x * blockDim.x + threadIdx.x) * 4;
    if (at >= a.count) return;
    unsigned bytes = a.bytes[at / 4];
    float scale = scale_of(a.scales[at / 32]);
    Four values;
    EACH_OF_FOUR(i) {
        float root = (signed char)(bytes >> 8 * i);
        values.at[i] = tame(root * fabsf(root) * scale);
    }
    store_four(a.floats + at, values);
}

KERNEL(encode, CodingArguments, 256, 1) {
    Wide at = ((Wide)blockIdx.x * blockDim.x + threadIdx.x) * 4;
    Four values = at < a.count ? load_four(a.floats + at) : Four{};
    float size = most_of_lanes(largest(SIZE_FLOOR, values), 8);
    if (at >= a.count) return;
    unsigned bits = (__float_as_uint(size * SQUARE_UNIT) + 0xFFFF) >> 16;
    float inverse = reciprocal(scale_of(bits));
    int roots[4];
    EACH_OF_FOUR(i) {
        float units = values.at[i] * inverse;
        roots[i] = nearest(units * reciprocal_root(fmaxf(fabsf(units), 0.125f)));
    }
    a.bytes[at / 4] = pack(roots[0], roots[1], roots[2], roots[3]);
    if (at % 32 == 0) a.scales[at / 32] = bits;
}

FUNCTION Four add_to(float *values, Four branch) {
    Four sums = load_four(values);
    EACH_OF_FOUR(i) sums.at[i] = tame(sums.at[i] + branch.at[i]);
    store_four(values, sums);
    return sums;
}

struct BranchArguments {
    Results branch;
    float *rows;
    const float *gains;  // Or null.
    int width;
    float epsilon;
};

// A block for each row.
KERNEL(add_branch, BranchArguments, 1024, 1) {
    int row = blockIdx.x, first = threadIdx.x * 4, stride = blockDim.x * 4;
    float factor = 0.0f;
    if (a.gains) {
        float size = SIZE_FLOOR;
        for (int at = first; at < a.width; at += stride) size = largest(size, a.branch.four(row, at));
        Norm norm(most_of_block(size));
        Wide squares = 0;
        for (int at = first; at < a.width; at += stride) squares += norm.squares(a.branch.four(row, at));
        factor = norm.factor(sum_of_block(squares), a.width, a.epsilon);
    }
    for (int at = first; at < a.width; at += stride) {
        Four branch = a.branch.four(row, at);
        add_to(a.rows + (Wide)row * a.width + at, a.gains ? normalised(branch, factor, a.gains + at) : branch);
    }
}

// An Activation is added to the last.
enum Source { ROWS, ROWS_PLUS_RESULTS, GATED_RESULTS };

// What the blocks of one row tell each other. It is all zero between launches.
struct Meeting {
    unsigned mixed_size, row_size, arrived, unused;
};

struct PrepareArguments {
    Results results;
    float *rows;
    const float *multipliers;
    float *mixed;
    Meeting *meetings;
    Byte *panels;
    float *input_scales;
    int source;
    int columns;
    int lines_per_row;
    float epsilon;  // Or 0, for no norm.
};

FUNCTION Four source_of(const PrepareArguments &a, int row, int at) {
    float *values = a.rows + (Wide)row * a.columns + at;
    if (a.source == ROWS) return load_four(values);
    Four results = a.results.four(row, at);
    if (a.source == ROWS_PLUS_RESULTS) return add_to(values, results);
    Four up = a.results.four(row, a.columns + at);
    EACH_OF_FOUR(i) results.at[i] = gated(a.source - GATED_RESULTS, results.at[i], up.at[i]);
    return results;
}

// Whether this is the last of its row's blocks to come here. If so, the sizes become those of the whole row.
FUNCTION bool arrives_last(Meeting *meeting, float &mixed_size, float &row_size) {
    __shared__ Meeting found;
    __threadfence();
    __syncthreads();
    if (threadIdx.x == 0) {
        // Positive floats are ordered as their bits are.
        atomicMax(&meeting->mixed_size, __float_as_uint(mixed_size));
        atomicMax(&meeting->row_size, __float_as_uint(row_size));
        __threadfence();
        found.arrived = atomicAdd(&meeting->arrived, 1u) + 1;
        if (found.arrived == gridDim.y) {
            __threadfence();
            found.mixed_size = atomicExch(&meeting->mixed_size, 0u);
            found.row_size = atomicExch(&meeting->row_size, 0u);
            meeting->arrived = 0;
        }
    }
    __syncthreads();
    if (found.arrived != gridDim.y) return false;
    mixed_size = __uint_as_float(found.mixed_size);
    row_size = __uint_as_float(found.row_size);
    return true;
}

// Makes a product's input, from the last product's results. Where rows are few, several blocks share
// the mixing of each, and the last to finish rounds it.
KERNEL(prepare, PrepareArguments, 1024, 1) {
    int row = blockIdx.x, steps = (a.columns + STEP - 1) / STEP;
    float *mixed = a.mixed + (Wide)row * a.columns;
    float mixed_size = SIZE_FLOOR, row_size = SIZE_FLOOR;
    for (int step = blockIdx.y * warps() + warp(); step < steps; step += gridDim.y * warps()) {
        int at = step * STEP + lane() * 4;
        Four values = {};
        if (at < a.columns) {
            Four multipliers = load_four(a.multipliers + at);
            values = source_of(a, row, at);
            row_size = largest(row_size, values);
            EACH_OF_FOUR(i) values.at[i] = tame(values.at[i] * multipliers.at[i]);
        }
        values = mix(values, a.columns);
        mixed_size = largest(mixed_size, values);
        if (at < a.columns) store_four(mixed + at, values);
    }
    bool has_norm = a.epsilon != 0.0f;
    mixed_size = most_of_block(mixed_size);
    if (has_norm) row_size = most_of_block(row_size);
    if (gridDim.y > 1 && !arrives_last(a.meetings + row, mixed_size, row_size)) return;

    bool has_two_bytes = a.lines_per_row == 2;
    float factor = (has_two_bytes ? TWO_BYTES_TOP : ONE_BYTE_TOP) * reciprocal(mixed_size);
    Norm norm(row_size);
    Wide squares = 0;
    for (int first_step = warp(); first_step < steps; first_step += 4 * warps()) {
        // All loads come before the first store, so that they are in flight together.
        Four values[4] = {};
        EACH_OF_FOUR(i) {
            int at = (first_step + i * warps()) * STEP + lane() * 4;
            if (at < a.columns) values[i] = four_of(load_fresh((const float4 *)(mixed + at)));
        }
        EACH_OF_FOUR(i) {
            int at = (first_step + i * warps()) * STEP + lane() * 4;
            const float *unmixed = a.rows + (Wide)row * a.columns + at;
            if (has_norm && at < a.columns) squares += norm.squares(four_of(load_fresh((const float4 *)unmixed)));
        }
        EACH_OF_FOUR(i) {
            int at = (first_step + i * warps()) * STEP + lane() * 4, integers[4];
            if (at >= steps * STEP) break;
            // A row's two lines are neighbours in one panel.
            unsigned *low = (unsigned *)(a.panels + place_in_panels(row * a.lines_per_row, at, steps));
            EACH_OF_FOUR(j) integers[j] = nearest(values[i].at[j] * factor);
            low[0] = pack(integers[0], integers[1], integers[2], integers[3]);
            EACH_OF_FOUR(j) integers[j] = high_byte(integers[j]);
            if (has_two_bytes) low[4] = pack(integers[0], integers[1], integers[2], integers[3]);
        }
    }
    float scale = mixed_size * (has_two_bytes ? TWO_BYTES_UNIT : ONE_BYTE_UNIT);
    if (has_norm) scale *= norm.factor(sum_of_block(squares), a.columns, a.epsilon);
    if (threadIdx.x == 0) a.input_scales[row] = scale;
}

struct LogitsArguments {
    Results results;
    float *logits;
    Wide tokens;
};

KERNEL(write_logits, LogitsArguments, 256, 1) {
    int row = blockIdx.y, at = (blockIdx.x * blockDim.x + threadIdx.x) * 4;
    if (at >= (int)a.tokens) return;
    Four logits = a.results.four(row, at);
    EACH_OF_FOUR(i) if (at + i < (int)a.tokens) a.logits[row * a.tokens + at + i] = logits.at[i];
}
