// Products of signed bytes, four to a word. With PACKED_DOTS, four take one instruction.

#ifdef PACKED_DOTS
// OpSDot, whose last operand says that the words are packed bytes.
spirv_instruction(extensions = ["SPV_KHR_integer_dot_product"], capabilities = [6018, 6019], id = 4450)
int packed_dot(uint a, uint b, spirv_literal int format);

int dot4(uint a, uint b) {
    return packed_dot(a, b, 0);
}
#else
ivec4 unpack_bytes(uint word) {
    return (ivec4(word) << ivec4(24, 16, 8, 0)) >> 24;
}

int dot4(uint a, uint b) {
    ivec4 products = unpack_bytes(a) * unpack_bytes(b);
    return products.x + products.y + products.z + products.w;
}
#endif

int add_dot16(int sum, uvec4 a, uvec4 b) {
    return sum + dot4(a.x, b.x) + dot4(a.y, b.y) + dot4(a.z, b.z) + dot4(a.w, b.w);
}
