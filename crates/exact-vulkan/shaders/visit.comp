#version 460
// Copies rows on their way to experts, or adds one expert's results to their rows. The host has chosen
// the experts. Workgroups: (visits).

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"

layout(push_constant) uniform Arguments {
    // For each visit, its row and the bits of its weight.
    Words visits;
    FloatQuads rows;
    // For each visit, a row.
    FloatQuads gathered;
    uint quads;
    uint adds;
};

void main() {
    uint visit = gl_WorkGroupID.x, row = visits.at[2 * visit];
    float weight = uintBitsToFloat(visits.at[2 * visit + 1]);
    for (uint quad = THREAD; quad < quads; quad += THREADS) {
        uint own = visit * quads + quad, index = row * quads + quad;
        if (adds == 0) {
            gathered.at[own] = rows.at[index];
        } else {
            precise vec4 sum = rows.at[index] + gathered.at[own] * vec4(weight);
            rows.at[index] = tame(sum);
        }
    }
}
