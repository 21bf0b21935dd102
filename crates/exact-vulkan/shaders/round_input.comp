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
    uint quads;
    uint lines_per_row;
    float top;
    float unit;
    float epsilon;
};

void main() {
    uint row = gl_WorkGroupID.y, quad = gl_GlobalInvocationID.x, parts = gl_NumWorkGroups.x;
    float size = uintBitsToFloat(max_of_all(sizes.at[row * parts + min(THREAD, parts - 1)]));
    if (quad < quads) {
        ivec4 integers = to_integers(mixed.at[row * quads + quad], size, top);
        uint first = row * lines_per_row * quads + quad;
        if (lines_per_row == 1) {
            lines.at[first] = pack_bytes(integers);
        } else {
            lines.at[first] = pack_high_bytes(integers);
            lines.at[first + quads] = pack_bytes(integers);
        }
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
