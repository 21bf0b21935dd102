#version 460
// The product for up to LINES lines, where reading the weights is all the cost. Each weight is read
// once, and 32 neighbouring threads read neighbouring groups. Workgroups: (runs of 8 results).

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "bytes.glsl"
#include "checksums.glsl"
#include "product.glsl"

// A team of so many threads computes two results, which share each read of a line.
const uint TEAM = 32;
const uint RESULTS = 2 * THREADS / TEAM;

// The last is only ever read as a `next_sum` that is not used.
shared int totals[RESULTS * LINES + 1];

void main() {
    if (THREAD <= RESULTS * LINES) {
        totals[THREAD] = 0;
    }
    barrier();

    uint first = gl_WorkGroupID.x * RESULTS, own = THREAD / TEAM * 2;
    ivec2 sums[LINES];
    [[unroll]] for (uint line = 0; line < LINES; line++) {
        sums[line] = ivec2(0);
    }
    for (uint group = THREAD % TEAM; group < groups; group += TEAM) {
        Group a = read_weights(first + own, group), b = read_weights(first + own + 1, group);
        [[unroll]] for (uint line = 0; line < LINES; line++) {
            Group bytes = read_line(line, group);
            sums[line].x = add_dot16(add_dot16(sums[line].x, a.low, bytes.low), a.high, bytes.high);
            sums[line].y = add_dot16(add_dot16(sums[line].y, b.low, bytes.low), b.high, bytes.high);
        }
    }
    [[unroll]] for (uint line = 0; line < LINES; line++) {
        atomicAdd(totals[own * LINES + line], sums[line].x);
        atomicAdd(totals[(own + 1) * LINES + line], sums[line].y);
    }
    barrier();

    if (THREAD < RESULTS * LINES) {
        finish(first + THREAD / LINES, THREAD % LINES, totals[THREAD], totals[THREAD + 1]);
    }
    if (THREAD < line_count) {
        uint balance = 0;
        [[unroll]] for (uint result = 0; result < RESULTS; result++) {
            balance += weighed(first + result, totals[result * LINES + THREAD]);
        }
        atomicAdd(balances.at[THREAD], balance);
    }
}
