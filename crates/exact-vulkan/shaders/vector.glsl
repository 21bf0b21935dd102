// What a workgroup does to a row or a head together (definition/vector.rs). Each thread has four values.
//
// Threads meet only in shared memory, so nothing depends on the size of a subgroup.
// All threads of the workgroup must call the functions that have a barrier.

shared uint tallies[2];
shared vec4 offered[THREADS];

void clear_tallies() {
    barrier();
    if (THREAD < 2) {
        tallies[THREAD] = 0;
    }
    barrier();
}

uint max_of_all(uint own) {
    clear_tallies();
    atomicMax(tallies[0], own);
    barrier();
    return tallies[0];
}

// Of numbers that are not negative. The low 24 bits of 128 threads fit a word.
int64_t sum_of_all(int64_t own) {
    clear_tallies();
    atomicAdd(tallies[0], uint(own) & 0xFFFFFF);
    atomicAdd(tallies[1], uint(own >> 24));
    barrier();
    return int64_t(tallies[0]) + (int64_t(tallies[1]) << 24);
}

uvec2 wrapping_sums_of_all(uvec2 own) {
    clear_tallies();
    atomicAdd(tallies[0], own.x);
    atomicAdd(tallies[1], own.y);
    barrier();
    return uvec2(tallies[0], tallies[1]);
}

// The values of thread `other`.
vec4 swap(vec4 own, uint other) {
    barrier();
    offered[THREAD] = own;
    barrier();
    return offered[other];
}

// The Hadamard transform, on blocks of `block` values.
vec4 mix_blocks(vec4 own, uint block) {
    precise vec4 pairs = vec4(own.x + own.y, own.x - own.y, own.z + own.w, own.z - own.w);
    precise vec4 mixed = vec4(pairs.xy + pairs.zw, pairs.xy - pairs.zw);
    for (uint apart = 1; apart < block / 4; apart *= 2) {
        vec4 other = swap(mixed, THREAD ^ apart);
        mixed = (THREAD & apart) == 0 ? mixed + other : other - mixed;
    }
    return mixed;
}

ivec4 to_integers(vec4 values, float size, float top) {
    precise vec4 scaled = values * (top * reciprocal(size));
    return to_nearest(scaled);
}

// The low byte of each.
uint pack_bytes(ivec4 integers) {
    uvec4 bytes = (uvec4(integers) & 255) << uvec4(0, 8, 16, 24);
    return bytes.x | bytes.y | bytes.z | bytes.w;
}

// With the low byte as a signed one, each is 256 times this plus that.
uint pack_high_bytes(ivec4 integers) {
    return pack_bytes((integers + 128) >> 8);
}

int norm_shift(uint own_size_bits) {
    return 14 - exponent_of(uintBitsToFloat(max_of_all(own_size_bits)));
}

int64_t squares_of(vec4 values, int shift) {
    precise vec4 scaled = values * power_of_two(shift);
    ivec4 integers = to_nearest(scaled);
    uvec4 squares = uvec4(integers * integers);
    return int64_t(squares.x + squares.y) + int64_t(squares.z + squares.w);
}

float norm_factor(int64_t own_squares, int shift, uint count, float epsilon) {
    float squares = to_float(sum_of_all(own_squares)), unit = power_of_two(-shift);
    precise float mean = squares * unit * unit * reciprocal(float(count)) + epsilon;
    return reciprocal_root(mean);
}

// One over the root mean square of one of `rows`, which have so many `quads`.
float norm_factor_of_row(FloatQuads rows, uint row, uint quads, float epsilon) {
    uint size = SIZE_FLOOR_BITS;
    for (uint quad = THREAD; quad < quads; quad += THREADS) {
        size = max(size, size_bits(rows.at[row * quads + quad]));
    }
    int shift = norm_shift(size);
    int64_t squares = 0;
    for (uint quad = THREAD; quad < quads; quad += THREADS) {
        squares += squares_of(rows.at[row * quads + quad], shift);
    }
    return norm_factor(squares, shift, 4 * quads, epsilon);
}

vec4 normalised(vec4 values, float factor, vec4 gains) {
    precise vec4 result = values * factor * gains;
    return tame(result);
}
