#version 460
// Rounds one head of a query, a key or a value to bytes, and puts the last two in the cache.
// Workgroups: (all heads in the projection's order, rows).

#extension GL_GOOGLE_include_directive : require
#define THREADS 64
#include "scalar.glsl"
#include "vector.glsl"
#include "cache.glsl"

layout(push_constant) uniform Arguments {
    CACHE_ADDRESSES
    FloatQuads projected;
    // For each row, all cosines and then all sines.
    FloatQuads turns;
    FloatQuads query_gains;
    FloatQuads key_gains;
    CACHE_SIZES
    uint block;
    float epsilon;
};

// Threads beyond the head have zeros, and keep them.
vec4 query_or_key(vec4 values, FloatQuads gains, uint row) {
    uint quads = head_size / 4, pairs = quads / 2, quad = min(THREAD, quads - 1);
    if (IS_GIVEN(gains)) {
        int shift = norm_shift(size_bits(values));
        float factor = norm_factor(squares_of(values, shift), shift, head_size, epsilon);
        values = normalised(values, factor, gains.at[quad]);
    }
    bool is_low = quad < pairs;
    uint pair = is_low ? quad : quad - pairs;
    vec4 other = swap(values, is_low ? quad + pairs : pair);
    vec4 cosines = turns.at[row * quads + pair], sines = turns.at[row * quads + pairs + pair];
    precise vec4 turned = is_low ? values * cosines - other * sines : other * sines + values * cosines;
    return mix_blocks(THREAD < quads ? tame(turned) : vec4(0.0), block);
}

void main() {
    uint head = gl_WorkGroupID.x, row = gl_WorkGroupID.y, quads = head_size / 4;
    bool is_query = head < heads, is_value = head >= heads + kv_heads;
    vec4 values = vec4(0.0);
    if (THREAD < quads) {
        values = projected.at[(row * gl_NumWorkGroups.x + head) * quads + THREAD];
    }
    if (!is_value) {
        values = query_or_key(values, is_query ? query_gains : key_gains, row);
    }
    float size = uintBitsToFloat(max_of_all(size_bits(values)));
    if (THREAD >= quads) {
        return;
    }
    ivec4 integers = to_integers(values, size, ONE_BYTE_TOP);
    uint bytes = pack_bytes(integers);
    precise float scale = size * (1.0 / ONE_BYTE_TOP);

    if (is_query) {
        queries.at[(row * heads + head) * quads + THREAD] = bytes;
        if (THREAD == 0) {
            query_scales.at[row * heads + head] = scale;
        }
        return;
    }
    Place place = places.at[row];
    uint64_t page = pages.at[place.first_page + place.position / PAGE_ROWS];
    uint64_t sheet = sheet_in(page, first_sheet + (head - heads) % kv_heads, head_size);
    uint slot = place.position % PAGE_ROWS;
    if (is_value) {
        // Other rows of the batch may be writing the other bytes of these words.
        Words words = values_in(sheet, head_size);
        [[unroll]] for (uint i = 0; i < 4; i++) {
            uint word = slot / 4 * head_size + 4 * THREAD + i, shift = slot % 4 * 8;
            atomicAnd(words.at[word], ~(255u << shift));
            atomicOr(words.at[word], (uint(integers[i]) & 255) << shift);
        }
    } else {
        Words(sheet).at[(THREAD / 4 * PAGE_ROWS + slot) * 4 + THREAD % 4] = bytes;
    }
    if (THREAD == 0) {
        scales_in(sheet, head_size).at[2 * slot + uint(is_value)] = scale;
    }
}
