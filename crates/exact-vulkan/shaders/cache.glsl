// The KV cache, and the arguments that the two kernels of attention share.
//
// A sheet is what one page holds of one head in one layer: its keys, its values, and the scales of both.
// Keys lie in runs of 16 bytes, each run for all positions in turn. A word of values has one column of
// four positions. So both are summed four bytes at a time, and neighbouring threads read neighbouring words.

const uint PAGE_ROWS = 64;

// A row's position, and where its session's pages start in the table.
struct Place {
    uint position;
    uint first_page;
};

layout(buffer_reference, buffer_reference_align = 8) buffer Places { Place at[]; };
layout(buffer_reference, buffer_reference_align = 8) buffer Addresses { uint64_t at[]; };

#define CACHE_ADDRESSES Places places; Addresses pages; Words queries; Floats query_scales;
#define CACHE_SIZES uint first_sheet; uint heads; uint kv_heads; uint head_size;

uint64_t sheet_in(uint64_t page, uint sheet, uint head_size) {
    return page + uint64_t(sheet * (PAGE_ROWS * (2 * head_size + 8)));
}

Words values_in(uint64_t sheet, uint head_size) {
    return Words(sheet + uint64_t(PAGE_ROWS * head_size));
}

// For each position, its key's and then its value's.
Floats scales_in(uint64_t sheet, uint head_size) {
    return Floats(sheet + uint64_t(2 * PAGE_ROWS * head_size));
}
