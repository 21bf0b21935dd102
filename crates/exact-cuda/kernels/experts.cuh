// Takes rows to their experts, and the experts' results back. The host has chosen the experts.

struct Visit {
    unsigned row;
    float weight;
};

struct VisitArguments {
    Results results;
    const Visit *visits;
    float *rows;
    float *gathered;
    Wide width;
};

// Copies each visit's row. A block for each visit.
KERNEL(gather_rows, VisitArguments, 256, 1) {
    const float *row = a.rows + a.visits[blockIdx.x].row * a.width;
    for (int at = threadIdx.x * 4; at < (int)a.width; at += blockDim.x * 4) {
        store_four(a.gathered + blockIdx.x * a.width + at, load_four(row + at));
    }
}

// Adds one expert's results to their rows. A block for each of its visits.
KERNEL(add_weighted, VisitArguments, 256, 1) {
    Visit visit = a.visits[blockIdx.x];
    for (int at = threadIdx.x * 4; at < (int)a.width; at += blockDim.x * 4) {
        Four results = a.results.four(blockIdx.x, at);
        EACH_OF_FOUR(i) results.at[i] = results.at[i] * visit.weight;
        add_to(a.rows + visit.row * a.width + at, results);
    }
}
