// What every kernel starts with, and the definition's operations on single floats (definition/scalar.rs).
//
// Invariant: each float addition, subtraction and multiplication is part of an expression that is
// assigned to a `precise` variable. Otherwise a driver may fuse or reorder it. A test reads the SPIR-V for that.

#extension GL_EXT_buffer_reference : require
#extension GL_EXT_control_flow_attributes : require
#extension GL_EXT_shader_explicit_arithmetic_types_int64 : require
#extension GL_EXT_spirv_intrinsics : require

// RoundingModeRTE for 32 bits: to nearest, and of two to the even one. GLSL has no word for it.
spirv_execution_mode(capabilities = [4467], 4462, 32);

layout(local_size_x = THREADS) in;
#define THREAD gl_LocalInvocationID.x

layout(buffer_reference, buffer_reference_align = 4) buffer Floats { float at[]; };
layout(buffer_reference, buffer_reference_align = 16) buffer FloatQuads { vec4 at[]; };
layout(buffer_reference, buffer_reference_align = 4) buffer Words { uint at[]; };
layout(buffer_reference, buffer_reference_align = 16) buffer WordQuads { uvec4 at[]; };

// An optional argument that is absent has the address 0.
#define IS_GIVEN(reference) (uint64_t(reference) != 0)

// Sizes are in the same order as their bits.
const uint SIGN = 0x80000000u;
const uint LARGEST_BITS = (127 + 40) << 23;
const uint SMALLEST_BITS = (127 - 60) << 23;
const uint SIZE_FLOOR_BITS = (127 - 40) << 23;

const float ONE_BYTE_TOP = 127.0;
const float TWO_BYTES_TOP = 127.0 * 256.0 + 127.0;

float power_of_two(int exponent) {
    return intBitsToFloat((exponent + 127) << 23);
}

int exponent_of(float x) {
    return (floatBitsToInt(x) >> 23) - 127;
}

// On the bits, since a driver need not keep the sign of a float that is zero.
float tame(float x) {
    uint bits = floatBitsToUint(x), size = bits & ~SIGN;
    return uintBitsToFloat(size < SMALLEST_BITS ? 0 : (bits & SIGN) | min(size, LARGEST_BITS));
}

vec4 tame(vec4 x) {
    return vec4(tame(x.x), tame(x.y), tame(x.z), tame(x.w));
}

// The bits of the largest size, and at least those of the floor.
uint size_bits(vec4 values) {
    uvec4 sizes = floatBitsToUint(values) & ~SIGN;
    return max(max(max(sizes.x, sizes.y), max(sizes.z, sizes.w)), SIZE_FLOOR_BITS);
}

const float ROUNDING_SHIFT = 12582912.0;

int to_nearest(float x) {
    precise float shifted = x + ROUNDING_SHIFT;
    return floatBitsToInt(shifted) - floatBitsToInt(ROUNDING_SHIFT);
}

ivec4 to_nearest(vec4 x) {
    return ivec4(to_nearest(x.x), to_nearest(x.y), to_nearest(x.z), to_nearest(x.w));
}

// For sizes up to 2^48. Both parts convert exactly, so only the addition rounds.
float to_float(int64_t sum) {
    precise float result = float(int(sum >> 24)) * 16777216.0 + float(int(sum) & 0xFFFFFF);
    return result;
}

float reciprocal(float x) {
    precise float r = uintBitsToFloat(0x7EF311C7u - floatBitsToUint(x));
    [[unroll]] for (int i = 0; i < 3; i++) {
        r = r * (2.0 - x * r);
    }
    return r;
}

float reciprocal_root(float x) {
    precise float r = uintBitsToFloat(0x5F375A86u - (floatBitsToUint(x) >> 1));
    precise float halved = 0.5 * x;
    [[unroll]] for (int i = 0; i < 3; i++) {
        r = r * (1.5 - halved * r * r);
    }
    return r;
}

float two_to_the(float x) {
    float held = clamp(x, -60.0, 60.0);
    int whole = to_nearest(held);
    precise float part = held - float(whole);
    precise float power = ((0.05500893 * part + 0.24221096) * part + 0.6932829) * part + 1.0;
    return intBitsToFloat(floatBitsToInt(power) + (whole << 23));
}

const uint UNGATED = 0, GELU = 2, CLAMPED = 3;

float gated(uint gating, float gate, float up) {
    float slope = -1.44269504088896340736;
    if (gating == CLAMPED) {
        precise float raised = clamp(up, -7.0, 7.0) + 1.0;
        gate = min(gate, 7.0);
        up = raised;
        slope = -2.455467;
    }
    precise float gelu_slope = gate * gate * -0.10294324 - 2.3022082;
    precise float logarithm = gate * (gating == GELU ? gelu_slope : slope);
    precise float denominator = 1.0 + two_to_the(logarithm);
    precise float result = gate * reciprocal(denominator) * up;
    return tame(result);
}
