#version 460
// The first half of a product's input: gates it if it follows `gate_up`, multiplies and mixes it.
// A workgroup takes 512 values of a row. Workgroups: (such parts, rows).

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "vector.glsl"

layout(push_constant) uniform Arguments {
    FloatQuads source;
    FloatQuads multipliers;
    FloatQuads mixed;
    // The bits of the largest size in each part of each row.
    Words sizes;
    uint quads;
    uint block;
    uint gating;
};

vec4 read_source(uint row, uint quad) {
    if (gating == UNGATED) {
        return source.at[row * quads + quad];
    }
    vec4 gates = source.at[2 * row * quads + quad], ups = source.at[(2 * row + 1) * quads + quad];
    vec4 values;
    [[unroll]] for (int i = 0; i < 4; i++) {
        values[i] = gated(gating, gates[i], ups[i]);
    }
    return values;
}

void main() {
    uint row = gl_WorkGroupID.y, quad = gl_GlobalInvocationID.x;
    precise vec4 multiplied = vec4(0.0);
    if (quad < quads) {
        multiplied = read_source(row, quad) * multipliers.at[quad];
    }
    vec4 values = mix_blocks(tame(multiplied), block);
    uint size = max_of_all(size_bits(values));
    if (quad < quads) {
        mixed.at[row * quads + quad] = values;
    }
    if (THREAD == 0) {
        sizes.at[row * gl_NumWorkGroups.x + gl_WorkGroupID.x] = size;
    }
}
