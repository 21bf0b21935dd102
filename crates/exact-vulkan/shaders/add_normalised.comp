#version 460
// Normalises a branch and adds it to the rows. A branch without a norm is added by its product.
// Workgroups: (rows).

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "vector.glsl"

layout(push_constant) uniform Arguments {
    FloatQuads branch;
    FloatQuads gains;
    FloatQuads rows;
    uint quads;
    float epsilon;
};

void main() {
    uint row = gl_WorkGroupID.x;
    float factor = norm_factor_of_row(branch, row, quads, epsilon);
    for (uint quad = THREAD; quad < quads; quad += THREADS) {
        uint index = row * quads + quad;
        precise vec4 sum = rows.at[index] + normalised(branch.at[index], factor, gains.at[quad]);
        rows.at[index] = tame(sum);
    }
}
