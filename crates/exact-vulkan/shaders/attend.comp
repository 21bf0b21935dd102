#version 460
// One head's attention for one row, in two passes (definition/attention.rs). Scores are computed in
// both, so a long context needs no memory. Workgroups: (heads of queries, rows).

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "vector.glsl"
#include "bytes.glsl"
#include "cache.glsl"

const float TOTAL_UNITS = 4194304.0;

layout(push_constant) uniform Arguments {
    CACHE_ADDRESSES
    Floats attended;
    Floats sinks;
    CACHE_SIZES
    uint window;
    float score_scale;
};

shared uvec4 query[16];
shared int weights[THREADS];
// The high and the low bytes of four of them.
shared uvec2 weight_bytes[THREADS / 4];
shared int64_t partial_sums[4 * THREADS];

// These are the same for the whole workgroup.
Place place;
uint own_sheet;
float query_scale;

uint64_t sheet_at(uint position) {
    return sheet_in(pages.at[place.first_page + position / PAGE_ROWS], own_sheet, head_size);
}

float score_at(uint position, out float value_scale) {
    uint64_t sheet = sheet_at(position);
    uint slot = position % PAGE_ROWS;
    int sum = 0;
    for (uint run = 0; run < head_size / 16; run++) {
        sum = add_dot16(sum, query[run], WordQuads(sheet).at[run * PAGE_ROWS + slot]);
    }
    Floats scales = scales_in(sheet, head_size);
    value_scale = scales.at[2 * slot + 1];
    precise float score = float(sum) * scales.at[2 * slot] * query_scale;
    return score;
}

// Bits that are in the same order as the floats, and above 0.
uint to_rank(float x) {
    uint bits = floatBitsToUint(x);
    return bits >= SIGN ? ~bits : bits | SIGN;
}

float from_rank(uint rank) {
    return uintBitsToFloat(rank >= SIGN ? rank & ~SIGN : ~rank);
}

// The first pass, over the positions from `first` to before `end`.
void find_bounds(uint first, uint end, out float best, out int headroom) {
    uint best_rank = 0, bound_rank = 0;
    for (uint position = first + THREAD; position < end; position += THREADS) {
        float value_scale;
        float score = score_at(position, value_scale);
        precise float bound = score + float(exponent_of(value_scale) + 1);
        best_rank = max(best_rank, to_rank(score));
        bound_rank = max(bound_rank, to_rank(bound));
    }
    best = from_rank(max_of_all(best_rank));
    if (IS_GIVEN(sinks)) {
        best = max(best, sinks.at[gl_WorkGroupID.x]);
    }
    precise float excess = from_rank(max_of_all(bound_rank)) - best;
    headroom = int(ceil(clamp(excess, -50.0, 50.0)));
}

void pack_weights() {
    barrier();
    if (THREAD < THREADS / 4) {
        uint at = 4 * THREAD;
        ivec4 four = ivec4(weights[at], weights[at + 1], weights[at + 2], weights[at + 3]);
        weight_bytes[THREAD] = uvec2(pack_high_bytes(four), pack_bytes(four));
    }
    barrier();
}

// Four columns' sums over a team's share of the `count` positions from `tile` on.
ivec4 weighted_values(uint tile, uint count, uint team, uint teams, uint quad) {
    ivec4 high = ivec4(0), low = ivec4(0);
    for (uint four = team; 4 * four < count; four += teams) {
        uint position = tile + 4 * four;
        WordQuads values = WordQuads(values_in(sheet_at(position), head_size));
        uvec4 words = values.at[position % PAGE_ROWS / 4 * (head_size / 4) + quad];
        uvec2 bytes = weight_bytes[four];
        [[unroll]] for (uint i = 0; i < 4; i++) {
            high[i] += dot4(bytes.x, words[i]);
            low[i] += dot4(bytes.y, words[i]);
        }
    }
    return 256 * high + low;
}

void main() {
    uint head = gl_WorkGroupID.x, row = gl_WorkGroupID.y, index = row * heads + head;
    place = places.at[row];
    own_sheet = first_sheet + head / (heads / kv_heads);
    precise float scale = query_scales.at[index] * score_scale;
    query_scale = scale;
    if (THREAD < head_size / 16) {
        query[THREAD] = WordQuads(queries).at[index * (head_size / 16) + THREAD];
    }
    barrier();

    uint end = place.position + 1, first = end - min(end, window);
    float best;
    int headroom;
    find_bounds(first, end, best, headroom);
    precise float to_weight = TWO_BYTES_TOP * power_of_two(-headroom);

    // Each thread weighs one position of a tile. Then each team adds up some of the tile's values.
    // Positions that are not seen weigh 0, so it does not matter what the cache has for them.
    uint quads = head_size / 4, teams = THREADS / quads, team = THREAD / quads, quad = THREAD % quads;
    int64_t total = 0;
    if (THREAD == 0 && IS_GIVEN(sinks)) {
        precise float logarithm = sinks.at[head] - best;
        precise float units = two_to_the(logarithm) * TOTAL_UNITS;
        total = to_nearest(units);
    }
    i64vec4 sums = i64vec4(0);
    for (uint tile = first & ~3u; tile < end; tile += THREADS) {
        uint position = tile + THREAD;
        weights[THREAD] = 0;
        if (first <= position && position < end) {
            float value_scale;
            precise float logarithm = score_at(position, value_scale) - best;
            float term = two_to_the(logarithm);
            precise float units = term * TOTAL_UNITS;
            precise float weight = term * value_scale * to_weight;
            total += to_nearest(units);
            weights[THREAD] = to_nearest(min(weight, TWO_BYTES_TOP));
        }
        pack_weights();
        if (team < teams) {
            sums += i64vec4(weighted_values(tile, min(end - tile, THREADS), team, teams, quad));
        }
    }

    [[unroll]] for (uint i = 0; i < 4; i++) {
        partial_sums[4 * THREAD + i] = sums[i];
    }
    precise float all_weights = to_weight * to_float(sum_of_all(total));
    precise float to_mean = reciprocal(all_weights) * TOTAL_UNITS;
    for (uint column = THREAD; column < head_size; column += THREADS) {
        int64_t sum = 0;
        for (uint other = 0; other < teams; other++) {
            sum += partial_sums[other * head_size + column];
        }
        precise float mean = to_float(sum) * to_mean;
        attended.at[index * head_size + column] = tame(mean);
    }
}
