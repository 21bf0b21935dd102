// The checksums of crates/exact/src/checksums.rs. A pass in which no bit flipped leaves all balances at zero.

FUNCTION unsigned factor_of(unsigned index) {
    unsigned mixed = (index + 1) * 0x9E3779B1u;
    return (mixed ^ mixed >> 15) | 1;
}

struct BalanceArguments {
    const unsigned *checks;
    const Byte *panels;
    const int *sums;
    unsigned *balances;  // One for each line.
    int columns;
    int results;
    int stride;
    int unused;
};

// Follows a product. Blocks: (lines, parts of each).
KERNEL(balance_product, BalanceArguments, 256, 1) {
    int line = blockIdx.x, steps = (a.columns + STEP - 1) / STEP;
    int first = (blockIdx.y * blockDim.x + threadIdx.x) * 4, apart = gridDim.y * blockDim.x * 4;
    unsigned balance = 0;
    for (int at = first; at < a.results; at += apart) {
        int4 four = *(const int4 *)(a.sums + (Wide)line * a.stride + at);
        int sums[4] = {four.x, four.y, four.z, four.w};
        EACH_OF_FOUR(i) balance += at + i < a.results ? factor_of(at + i) * sums[i] : 0;
    }
    for (int at = first; at < a.columns; at += apart) {
        uint4 four = *(const uint4 *)(a.checks + at);
        unsigned checks[4] = {four.x, four.y, four.z, four.w};
        unsigned bytes = *(const unsigned *)(a.panels + place_in_panels(line, at, steps));
        EACH_OF_FOUR(i) balance -= checks[i] * (signed char)(bytes >> 8 * i);
    }
    balance = sum_of_block(balance);
    if (threadIdx.x == 0) atomicAdd(a.balances + line, balance);
}

struct Run {
    const unsigned *start;
    unsigned words;
    unsigned sum;
};

struct RunsArguments {
    const Run *runs;
    unsigned *damaged;  // Counts the runs that have changed.
};

// A block for each run.
KERNEL(check_runs, RunsArguments, 256, 1) {
    Run run = a.runs[blockIdx.x];
    unsigned sum = 0;
    for (unsigned at = threadIdx.x; at < run.words; at += blockDim.x) {
        unsigned word = run.start[at];
        sum += (word ^ word >> 16) * factor_of(at);
    }
    sum = sum_of_block(sum);
    if (threadIdx.x == 0 && sum != run.sum) atomicAdd(a.damaged, 1u);
}
