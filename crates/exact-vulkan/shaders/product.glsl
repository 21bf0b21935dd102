// What both products share. They multiply a slab of a matrix with lines of bytes from round_input.comp.

// The lines for which a thread keeps sums.
layout(constant_id = 0) const uint LINES = 2;
layout(constant_id = 1) const bool IS_W4 = false;

layout(push_constant) uniform Arguments {
    WordQuads weights;
    // W4's byte for each group.
    Words spacings;
    Floats weight_scales;
    Floats biases;
    WordQuads lines;
    Floats input_scales;
    Floats results;
    // One for each line.
    Words balances;
    // Of 32 values, in a line.
    uint groups;
    // The slab's rows, and the whole matrix's.
    uint slab_results;
    uint all_results;
    uint line_count;
    uint lines_per_row;
    // Whether results are added to what is there.
    uint adds;
    // Where the slab starts in the matrix.
    uint slab_start;
};

// Thirty-two bytes.
struct Group {
    uvec4 low;
    uvec4 high;
};

// A result beyond the slab reads its last.
Group read_weights(uint result, uint group) {
    uint index = min(result, slab_results - 1) * groups + group;
    if (!IS_W4) {
        return Group(weights.at[2 * index], weights.at[2 * index + 1]);
    }
    uint spacing = spacings.at[index / 4] >> (8 * (index % 4));
    uint stride = (spacing & 15) + 1;
    uint offset = (stride * (37 + 3 * ((spacing >> 4) & 15))) >> 3;
    // Each integer plus 128 is from 1 to 255, so four expand in one word and none spills into the next.
    uint lift = (128 - offset) * 0x01010101u;
    uvec4 codes = weights.at[index];
    return Group(((codes & 0x0F0F0F0Fu) * stride + lift) ^ 0x80808080u,
                 (((codes >> 4) & 0x0F0F0F0Fu) * stride + lift) ^ 0x80808080u);
}

// A line beyond the input reads its last.
Group read_line(uint line, uint group) {
    uint index = min(line, line_count - 1) * groups + group;
    return Group(lines.at[2 * index], lines.at[2 * index + 1]);
}

// What a result's `sum` adds to its line's balance.
uint weighed(uint result, int sum) {
    return result < slab_results ? factor_of(slab_start + result) * uint(sum) : 0;
}

// Stores the result whose first line is `line`, if there is one. `next_sum` is that of the line after it.
void finish(uint result, uint line, int sum, int next_sum) {
    if (result >= slab_results || line >= line_count || (line & (lines_per_row - 1)) != 0) {
        return;
    }
    uint row = line >> (lines_per_row - 1), place = row * all_results + result;
    int64_t whole = lines_per_row == 1 ? int64_t(sum) : (int64_t(sum) << 8) + next_sum;
    precise float value = to_float(whole) * weight_scales.at[result] * input_scales.at[row];
    if (IS_GIVEN(biases)) {
        value = tame(value) + biases.at[result];
    }
    if (adds != 0) {
        value = results.at[place] + tame(value);
    }
    results.at[place] = tame(value);
}
