#version 460
// The product for prompts and large batches. A workgroup keeps a tile of 64 results by 8 * LINES lines
// in registers, and passes both factors through shared memory, two groups at a time.
// Workgroups: (tiles of lines, tiles of results), so that neighbours find their weights in the cache.

#extension GL_GOOGLE_include_directive : require
#define THREADS 128
#include "scalar.glsl"
#include "bytes.glsl"
#include "checksums.glsl"
#include "product.glsl"

// Threads form a grid of so many across results, and each has four of those.
const uint ACROSS = 16;
const uint TILE_RESULTS = 4 * ACROSS;
const uint TILE_LINES = THREADS / ACROSS * LINES;

// Each has four runs of 16 bytes.
shared uvec4 tile_weights[4][TILE_RESULTS];
shared uvec4 tile_lines[4][TILE_RESULTS];
shared uint tile_balances[TILE_RESULTS];

void load_tiles(uint first_result, uint first_line, uint first_group) {
    uint index = THREAD / 2, run = THREAD % 2 * 2, group = first_group + THREAD % 2;
    Group own_weights = Group(uvec4(0), uvec4(0)), own_line = own_weights;
    if (group < groups) {
        own_weights = read_weights(first_result + index, group);
        if (index < TILE_LINES) {
            own_line = read_line(first_line + index, group);
        }
    }
    barrier();
    tile_weights[run][index] = own_weights.low;
    tile_weights[run + 1][index] = own_weights.high;
    tile_lines[run][index] = own_line.low;
    tile_lines[run + 1][index] = own_line.high;
    barrier();
}

void main() {
    uint first_line = gl_WorkGroupID.x * TILE_LINES, first_result = gl_WorkGroupID.y * TILE_RESULTS;
    uint own_result = THREAD % ACROSS, own_line = THREAD / ACROSS * LINES;
    if (THREAD < TILE_LINES) {
        tile_balances[THREAD] = 0;
    }
    ivec4 sums[LINES];
    [[unroll]] for (uint line = 0; line < LINES; line++) {
        sums[line] = ivec4(0);
    }
    for (uint group = 0; group < groups; group += 2) {
        load_tiles(first_result, first_line, group);
        [[dont_unroll]] for (uint run = 0; run < 4; run++) {
            uvec4 four[4];
            [[unroll]] for (uint i = 0; i < 4; i++) {
                four[i] = tile_weights[run][own_result + i * ACROSS];
            }
            [[unroll]] for (uint line = 0; line < LINES; line++) {
                uvec4 bytes = tile_lines[run][own_line + line];
                [[unroll]] for (uint i = 0; i < 4; i++) {
                    sums[line][i] = add_dot16(sums[line][i], four[i], bytes);
                }
            }
        }
    }

    // LINES is even, so both lines of a row are with one thread.
    [[unroll]] for (uint line = 0; line < LINES; line++) {
        ivec4 own = sums[line], next = sums[line | 1];
        uint balance = 0;
        [[dont_unroll]] for (uint i = 0; i < 4; i++) {
            uint result = first_result + own_result + i * ACROSS;
            finish(result, first_line + own_line + line, own[i], next[i]);
            balance += weighed(result, own[i]);
        }
        atomicAdd(tile_balances[own_line + line], balance);
    }
    barrier();
    if (THREAD < TILE_LINES && first_line + THREAD < line_count) {
        atomicAdd(balances.at[first_line + THREAD], tile_balances[THREAD]);
    }
}
