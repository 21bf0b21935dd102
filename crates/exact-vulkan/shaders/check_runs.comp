#version 460
// Counts the runs of floats that have changed since they were stored. Workgroups: a grid with one for each run.

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "vector.glsl"
#include "checksums.glsl"

struct Run {
    uint64_t start;
    uint words;
    uint sum;
};

layout(buffer_reference, buffer_reference_align = 8) buffer Runs { Run at[]; };

layout(push_constant) uniform Arguments {
    Runs runs;
    Words damaged;
    uint count;
};

void main() {
    // Workgroups beyond the runs take the last.
    Run run = runs.at[min(gl_WorkGroupID.y * gl_NumWorkGroups.x + gl_WorkGroupID.x, count - 1)];
    uint sum = 0;
    for (uint at = THREAD; at < run.words; at += THREADS) {
        uint word = Words(run.start).at[at];
        sum += (word ^ (word >> 16)) * factor_of(at);
    }
    sum = wrapping_sums_of_all(uvec2(sum, 0)).x;
    if (THREAD == 0 && sum != run.sum) {
        atomicAdd(damaged.at[0], 1);
    }
}
