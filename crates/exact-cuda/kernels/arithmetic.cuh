// The definition's scalar.rs and vector.rs (crates/exact), with each float expression in the same order.

typedef unsigned char Byte;
typedef unsigned long long Wide;

#define UNROLLED _Pragma("unroll")

constexpr float LARGEST = 0x1p40f, SMALLEST = 0x1p-60f, SIZE_FLOOR = 0x1p-40f;
constexpr float LOWEST = -0x1.fffffep127f;
constexpr float ONE_BYTE_TOP = 127.0f, TWO_BYTES_TOP = 127.0f * 256.0f + 127.0f;
constexpr float ONE_BYTE_UNIT = 1.0f / ONE_BYTE_TOP, TWO_BYTES_UNIT = 1.0f / TWO_BYTES_TOP;
constexpr float ROUNDING_SHIFT = 0x1.8p23f;
constexpr unsigned ALL_LANES = 0xFFFFFFFF;

FUNCTION int lane() { return threadIdx.x % 32; }
FUNCTION int warp() { return threadIdx.x / 32; }
FUNCTION int warps() { return blockDim.x / 32; }

FUNCTION float power_of_two(int exponent) { return __uint_as_float((unsigned)(exponent + 127) << 23); }
FUNCTION int exponent_of(float x) { return (int)(__float_as_uint(x) >> 23) - 127; }
FUNCTION float clamp(float x, float size) { return fminf(fmaxf(x, -size), size); }
FUNCTION float tame(float x) { return fabsf(x) < SMALLEST ? 0.0f : clamp(x, LARGEST); }
FUNCTION int nearest(float x) { return (int)(__float_as_uint(x + ROUNDING_SHIFT) - __float_as_uint(ROUNDING_SHIFT)); }

FUNCTION float reciprocal(float x) {
    float r = __uint_as_float(0x7EF311C7 - __float_as_uint(x));
    UNROLLED for (int i = 0; i < 3; i++) r = r * (2.0f - x * r);
    return r;
}

FUNCTION float reciprocal_root(float x) {
    float r = __uint_as_float(0x5F375A86 - (__float_as_uint(x) >> 1)), half = 0.5f * x;
    UNROLLED for (int i = 0; i < 3; i++) r = r * (1.5f - half * r * r);
    return r;
}

FUNCTION float two_to_the(float x) {
    x = clamp(x, 60.0f);
    // The shifted float's low bits are the nearest integer, which spares two slow conversions.
    float shifted = x + ROUNDING_SHIFT, part = x - (shifted - ROUNDING_SHIFT);
    float power = ((0.05500893f * part + 0.24221096f) * part + 0.6932829f) * part + 1.0f;
    return __uint_as_float(__float_as_uint(power) + (__float_as_uint(shifted) << 23));
}

enum Activation { SILU, GELU, CLAMPED };

FUNCTION float gated(int activation, float gate, float up) {
    float slope = activation == GELU ? gate * gate * -0.10294324f - 2.3022082f : -1.44269504088896340736f;
    if (activation == CLAMPED) {
        gate = fminf(gate, 7.0f);
        up = clamp(up, 7.0f) + 1.0f;
        slope = -2.455467f;
    }
    return tame(gate * reciprocal(1.0f + two_to_the(gate * slope)) * up);
}

// Four neighbouring values of a row. A warp holds 128.
struct Four {
    float at[4];
};

#define EACH_OF_FOUR(i) UNROLLED for (int i = 0; i < 4; i++)

FUNCTION Four four_of(float4 values) { return {{values.x, values.y, values.z, values.w}}; }
FUNCTION Four load_four(const float *from) { return four_of(*(const float4 *)from); }
FUNCTION void store_four(float *to, Four v) { *(float4 *)to = {v.at[0], v.at[1], v.at[2], v.at[3]}; }

FUNCTION float largest(float most, Four values) {
    EACH_OF_FOUR(i) most = fmaxf(most, fabsf(values.at[i]));
    return most;
}

// The low bytes of four integers.
FUNCTION unsigned pack(int first, int second, int third, int fourth) {
    return __byte_perm(__byte_perm(first, second, 0x40), __byte_perm(third, fourth, 0x40), 0x5410);
}

// What is left of an integer, in 256ths, once its low byte is taken as signed.
FUNCTION int high_byte(int integer) { return (integer + 128) >> 8; }

FUNCTION unsigned round_to_bytes(Four v, float factor) {
    return pack(nearest(v.at[0] * factor), nearest(v.at[1] * factor), nearest(v.at[2] * factor),
                nearest(v.at[3] * factor));
}

// Over each run of so many `lanes`.
FUNCTION float most_of_lanes(float value, int lanes = 32) {
    UNROLLED for (int step = 1; step < lanes; step *= 2) value = fmaxf(value, __shfl_xor_sync(ALL_LANES, value, step));
    return value;
}

FUNCTION Wide sum_of_lanes(Wide value, int lanes = 32) {
    UNROLLED for (int step = 1; step < lanes; step *= 2) value += __shfl_xor_sync(ALL_LANES, value, step);
    return value;
}

// Of sizes, which are never negative.
FUNCTION float most_of_block(float size) {
    __shared__ float of_warps[32];
    size = most_of_lanes(size);
    __syncthreads();
    if (lane() == 0) of_warps[warp()] = size;
    __syncthreads();
    return most_of_lanes(lane() < warps() ? of_warps[lane()] : 0.0f);
}

FUNCTION Wide sum_of_block(Wide value) {
    __shared__ Wide of_warps[32];
    value = sum_of_lanes(value);
    __syncthreads();
    if (lane() == 0) of_warps[warp()] = value;
    __syncthreads();
    return sum_of_lanes(lane() < warps() ? of_warps[lane()] : 0);
}

// Mixes a warp's 128 values, which are part of so many, a multiple of 16.
FUNCTION Four mix(Four v, int length) {
    Four pairs = {{v.at[0] + v.at[1], v.at[0] - v.at[1], v.at[2] + v.at[3], v.at[2] - v.at[3]}};
    v = {{pairs.at[0] + pairs.at[2], pairs.at[1] + pairs.at[3], pairs.at[0] - pairs.at[2], pairs.at[1] - pairs.at[3]}};
    UNROLLED for (int step = 1; step < 32; step *= 2) {
        if (length % (8 * step) != 0) break;
        EACH_OF_FOUR(i) {
            float other = __shfl_xor_sync(ALL_LANES, v.at[i], step);
            v.at[i] = lane() & step ? other - v.at[i] : v.at[i] + other;
        }
    }
    return v;
}

// The norm of values of which none is larger than a size.
struct Norm {
    int shift;

    FUNCTION Norm(float size) : shift(14 - exponent_of(size)) {}

    FUNCTION Wide squares(Four values) const {
        Wide sum = 0;
        EACH_OF_FOUR(i) {
            int integer = nearest(values.at[i] * power_of_two(shift));
            sum += (unsigned)(integer * integer);
        }
        return sum;
    }

    FUNCTION float factor(Wide all_squares, int count, float epsilon) const {
        float unit = power_of_two(-shift), sum = (float)all_squares * unit * unit;
        return reciprocal_root(sum * reciprocal((float)count) + epsilon);
    }
};

FUNCTION Four normalised(Four values, float factor, const float *gains) {
    Four gain = load_four(gains);
    EACH_OF_FOUR(i) values.at[i] = tame(values.at[i] * factor * gain.at[i]);
    return values;
}

// A product leaves integer sums. The kernel that reads them makes results of them.
struct Results {
    const int *sums;
    const float *scales;
    const float *biases;  // Or null.
    const float *input_scales;
    int stride;
    int lines_per_row;

    FUNCTION Four four(int row, int index) const {
        const int *first = sums + (Wide)row * lines_per_row * stride + index;
        int4 low = *(const int4 *)first;
        Four values = {{(float)low.x, (float)low.y, (float)low.z, (float)low.w}};
        if (lines_per_row == 2) {
            int4 high = *(const int4 *)(first + stride);
            values = {{(float)(high.x * 256ll + low.x), (float)(high.y * 256ll + low.y),
                       (float)(high.z * 256ll + low.z), (float)(high.w * 256ll + low.w)}};
        }
        Four scale = load_four(scales + index);
        float input_scale = input_scales[row];
        EACH_OF_FOUR(i) values.at[i] = tame(values.at[i] * scale.at[i] * input_scale);
        if (biases) {
            Four bias = load_four(biases + index);
            EACH_OF_FOUR(i) values.at[i] = tame(values.at[i] + bias.at[i]);
        }
        return values;
    }
};
