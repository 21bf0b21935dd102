#version 460
// The second half of a product's input: rounds it to one line of bytes, or to a high and a low one.
// Its workgroups are those of mix_input.comp.

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "vector.glsl"

layout(push_constant) uniform Arguments {
    // The rows before mixing, if they are to be normalised.
    FloatQuads source;
    FloatQuads mixed;
    Words sizes;
    Words lines;
    Floats scales;
    // The matrix's further row, and each line's balance, from which its product with that is taken.
    WordQuads checks;
    Words balances;
    uint quads;
    uint lines_per_row;
    float top;
    float unit;
    float epsilon;
};

uint store_bytes(uint place, uint bytes, uvec4 own_checks) {
    lines.at[place] = bytes;
    uvec4 products = uvec4((ivec4(bytes) << ivec4(24, 16, 8, 0)) >> 24) * own_checks;
    return products.x + products.y + products.z + products.w;
}

void main() {
    uint row = gl_WorkGroupID.y, quad = gl_GlobalInvocationID.x, parts = gl_NumWorkGroups.x;
    float size = uintBitsToFloat(max_of_all(sizes.at[row * parts + min(THREAD, parts - 1)]));
    uvec2 shares = uvec2(0);
    if (quad < quads) {
        ivec4 integers = to_integers(mixed.at[row * quads + quad], size, top);
        uint first = row * lines_per_row * quads + quad;
        if (lines_per_row == 1) {
            shares.x = store_bytes(first, pack_bytes(integers), checks.at[quad]);
        } else {
            shares.x = store_bytes(first, pack_high_bytes(integers), checks.at[quad]);
            shares.y = store_bytes(first + quads, pack_bytes(integers), checks.at[quad]);
        }
    }
    shares = wrapping_sums_of_all(shares);
    if (THREAD < lines_per_row) {
        atomicAdd(balances.at[row * lines_per_row + THREAD], 0 - (THREAD == 0 ? shares.x : shares.y));
    }
    if (gl_WorkGroupID.x == 0) {
        precise float scale = size * unit;
        if (IS_GIVEN(source)) {
            scale = scale * norm_factor_of_row(source, row, quads, epsilon);
        }
        if (THREAD == 0) {
            scales.at[row] = scale;
        }
    }
}
