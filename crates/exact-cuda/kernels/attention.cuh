// The definition's attention.rs on tensor cores, over the paged cache.
//
// A head is padded to SIZE values: 64, 128 or 256. A page holds, for each head of keys, two sheets of 32
// positions. A sheet has keys, values, keys' scales and values' scales, each in the order in which lanes
// load them. Lane 4g + t gets the scores of positions 2t, 2t + 1, 8 + 2t, 9 + 2t and so on, and uses
// its weights where they are, so values are stored in that order of positions.

constexpr int SHEET_ROWS = 32, PAGE_SHEETS = 2, ATTENTION_WARPS = 8;
constexpr float TOTAL_UNITS = 0x1p22f;

struct Heads {
    Byte *cache;
    Byte *queries;
    float *query_scales;
    int count;
    int kv_count;
    int size;
    int padded_size;

    FUNCTION Byte *sheet(unsigned page, int kv_head, int sheet_of_session) const {
        Wide index = ((Wide)page * kv_count + kv_head) * PAGE_SHEETS + sheet_of_session % PAGE_SHEETS;
        return cache + index * SHEET_ROWS * (2 * padded_size + 8);
    }
};

struct Place {
    int position;
    unsigned page;
};

struct PlaceArguments {
    Results projected;
    Heads heads;
    const Place *places;
    const float *turns;        // For each position, all cosines and then all sines.
    const float *query_gains;  // Or null.
    const float *key_gains;
    float epsilon;
    float score_scale;
};

// A warp normalises, turns, mixes and rounds one head of one row, and puts it with the queries or in the cache.
KERNEL(place_heads, PlaceArguments, 256, 1) {
    const Heads &heads = a.heads;
    int row = blockIdx.x, head = blockIdx.y * warps() + warp(), size = heads.size, pairs = size / 2;
    if (head >= heads.count + 2 * heads.kv_count) return;
    bool is_query = head < heads.count, is_value = head >= heads.count + heads.kv_count;
    Place place = a.places[row];
    Four values[2] = {};
    UNROLLED for (int part = 0; part < 2; part++) {
        int at = part * 128 + lane() * 4;
        if (at < size) values[part] = a.projected.four(row, head * size + at);
    }

    if (!is_value) {
        const float *gains = is_query ? a.query_gains : a.key_gains;
        float factor = 0.0f;
        if (gains) {
            Norm norm(most_of_lanes(largest(largest(SIZE_FLOOR, values[0]), values[1])));
            factor = norm.factor(sum_of_lanes(norm.squares(values[0]) + norm.squares(values[1])), size, a.epsilon);
        }
        UNROLLED for (int part = 0; part < 2; part++) {
            if (part * 128 >= size) break;
            int at = part * 128 + lane() * 4;
            if (at < size) {
                bool is_low = at < pairs;
                int partner_at = is_low ? at + pairs : at - pairs;
                Four own = values[part], partner = a.projected.four(row, head * size + partner_at);
                if (gains) {
                    own = normalised(own, factor, gains + at);
                    partner = normalised(partner, factor, gains + partner_at);
                }
                const float *turns = a.turns + (Wide)place.position * size + min(at, partner_at);
                Four cosines = load_four(turns), sines = load_four(turns + pairs);
                EACH_OF_FOUR(i) {
                    float along = own.at[i] * cosines.at[i], across = partner.at[i] * sines.at[i];
                    values[part].at[i] = tame(is_low ? along - across : across + along);
                }
            }
            values[part] = mix(values[part], size);
        }
    }

    float most = most_of_lanes(largest(largest(SIZE_FLOOR, values[0]), values[1]));
    float factor = ONE_BYTE_TOP * reciprocal(most), scale = most * ONE_BYTE_UNIT;
    int padded = heads.padded_size, in_sheet = place.position % SHEET_ROWS;
    int t = in_sheet % 8 / 2, in_lane = in_sheet / 8 * 2 + in_sheet % 2;
    int kv_head = is_query ? 0 : head - heads.count - (is_value ? heads.kv_count : 0);
    Byte *sheet = heads.sheet(place.page, kv_head, place.position / SHEET_ROWS);
    Wide query = (Wide)row * heads.count + head;
    UNROLLED for (int part = 0; part < 2; part++) {
        int at = part * 128 + lane() * 4;
        if (at >= padded) break;
        unsigned bytes = round_to_bytes(values[part], factor);
        if (is_query) {
            *(unsigned *)(heads.queries + query * padded + at) = bytes;
        } else if (is_value) {
            int loading_lane = at % 8 * 4 + t;
            Byte *first = sheet + SHEET_ROWS * padded + at / 16 * 512 + loading_lane * 16 + at % 16 / 8 * 8 + in_lane;
            EACH_OF_FOUR(i) first[64 * i] = bytes >> 8 * i;
        } else {
            *(unsigned *)(sheet + in_sheet / 8 * 8 * padded + at / 64 * 512 + in_sheet % 8 * 64 + at % 64) = bytes;
        }
    }
    if (lane() != 0) return;
    if (is_query) {
        a.heads.query_scales[query] = scale * a.score_scale;
    } else {
        ((float *)(sheet + 2 * SHEET_ROWS * padded))[(is_value ? SHEET_ROWS : 0) + 8 * t + in_lane] = scale;
    }
}

// Up to 16 queries of one chunk that use one head of keys. A chunk's queries are counted row by row.
struct Bundle {
    int first_row;  // This and the next two are the chunk's.
    int position;
    int first_page;
    int first_query;
    int last_query;
};

struct AttendArguments {
    Heads heads;
    const Bundle *bundles;
    const unsigned *pages;
    float *attended;
    const float *sinks;  // Or null.
    int bundle_count;
    int window;
    int is_shared;  // Whether a block has one bundle, at whose sheets its warps take turns, or one for each warp.
    int unused;
};

// A lane's share of queries g and g + 8 of a bundle.
template <int SIZE>
struct Queries {
    unsigned operands[SIZE / 32][4];
    float scales[2];
    int first_seen[2], last_seen[2];

    // Of the lane's eight positions in a sheet, whether number `i` is seen.
    FUNCTION bool sees(int query, int sheet, int i) const {
        int position = sheet * SHEET_ROWS + i / 2 * 8 + lane() % 4 * 2 + i % 2;
        return position >= first_seen[query] && position <= last_seen[query];
    }

    // For those eight positions, also the scales of their values.
    FUNCTION void score(const Byte *sheet, float (&scores)[2][8], float (&value_scales)[8]) const {
        const float *stored = (const float *)(sheet + 2 * SHEET_ROWS * SIZE) + lane() % 4 * 8;
        Four key_scales[2] = {load_four(stored), load_four(stored + 4)};
        UNROLLED for (int half = 0; half < 2; half++) {
            Four four = load_four(stored + SHEET_ROWS + 4 * half);
            EACH_OF_FOUR(i) value_scales[4 * half + i] = four.at[i];
        }
        EACH_OF_FOUR(eighth) {
            int dots[4] = {};
            UNROLLED for (int part = 0; part < SIZE / 64; part++) {
                uint4 keys = __ldg((const uint4 *)sheet + (eighth * SIZE / 64 + part) * 32 + lane());
                multiply(dots, operands[2 * part], keys.x, keys.y);
                multiply(dots, operands[2 * part + 1], keys.z, keys.w);
            }
            EACH_OF_FOUR(j) {
                int query = j / 2, i = 2 * eighth + j % 2;
                scores[query][i] = (float)dots[j] * key_scales[i / 4].at[i % 4] * scales[query];
            }
        }
    }
};

// A warp has registers for the sums of 128 values, so the two halves of a larger head go to two blocks.
template <int SIZE>
FUNCTION void attend(const AttendArguments &a) {
    constexpr int OUTPUTS = SIZE < 128 ? SIZE : 128, EIGHTS = OUTPUTS / 8;
    __shared__ float shared_most[ATTENTION_WARPS][16][2];
    __shared__ Wide shared_totals[ATTENTION_WARPS][16];
    __shared__ int shared_sums[2][EIGHTS][4][32];

    const Heads &heads = a.heads;
    int index = a.is_shared ? blockIdx.x : blockIdx.x * warps() + warp();
    if (index >= a.bundle_count) return;
    Bundle bundle = a.bundles[index];
    int kv_head = blockIdx.y, first_output = blockIdx.z * OUTPUTS, run = heads.count / heads.kv_count;
    int g = lane() / 4, t = lane() % 4, heads_of_rows[2];
    Queries<SIZE> queries;
    UNROLLED for (int query = 0; query < 2; query++) {
        int number = min(bundle.first_query + g + 8 * query, bundle.last_query);
        int at = (bundle.first_row + number / run) * heads.count + kv_head * run + number % run;
        heads_of_rows[query] = at;
        queries.scales[query] = heads.query_scales[at];
        queries.last_seen[query] = bundle.position + number / run;
        queries.first_seen[query] = queries.last_seen[query] + 1 - a.window;
        UNROLLED for (int part = 0; part < SIZE / 64; part++) {
            uint4 words = *(const uint4 *)(heads.queries + (Wide)at * SIZE + 64 * part + 16 * t);
            queries.operands[2 * part][query] = words.x;
            queries.operands[2 * part][query + 2] = words.y;
            queries.operands[2 * part + 1][query] = words.z;
            queries.operands[2 * part + 1][query + 2] = words.w;
        }
    }
    int first_sheet = max(bundle.position + bundle.first_query / run + 1 - a.window, 0) / SHEET_ROWS;
    int last_sheet = (bundle.position + bundle.last_query / run) / SHEET_ROWS, stride = 1;
    auto sheet_at = [&](int sheet) {
        return heads.sheet(a.pages[bundle.first_page + sheet / PAGE_SHEETS], kv_head, sheet);
    };
    if (a.is_shared) {
        first_sheet += warp();
        stride = ATTENTION_WARPS;
        for (int at = threadIdx.x; at < 2 * EIGHTS * 4 * 32; at += blockDim.x) ((int *)shared_sums)[at] = 0;
        // With so few warps at work, each would wait for memory at every sheet.
        for (int sheet = first_sheet; sheet <= last_sheet; sheet += stride) {
            const Byte *bytes = sheet_at(sheet);
            for (int at = 128 * lane(); at < SHEET_ROWS * (2 * SIZE + 8); at += 128 * 32) prefetch(bytes + at);
        }
    }

    float scores[2][8], value_scales[8], best[2] = {LOWEST, LOWEST}, bound[2] = {LOWEST, LOWEST};
    for (int sheet = first_sheet; sheet <= last_sheet; sheet += stride) {
        queries.score(sheet_at(sheet), scores, value_scales);
        UNROLLED for (int i = 0; i < 8; i++) UNROLLED for (int query = 0; query < 2; query++) {
            float score = queries.sees(query, sheet, i) ? scores[query][i] : LOWEST;
            best[query] = fmaxf(best[query], score);
            bound[query] = fmaxf(bound[query], score + (float)(exponent_of(value_scales[i]) + 1));
        }
    }
    float to_weight[2];
    UNROLLED for (int query = 0; query < 2; query++) {
        best[query] = most_of_lanes(best[query], 4);
        bound[query] = most_of_lanes(bound[query], 4);
        if (a.is_shared) {
            if (t == 0) {
                shared_most[warp()][g + 8 * query][0] = best[query];
                shared_most[warp()][g + 8 * query][1] = bound[query];
            }
            __syncthreads();
            UNROLLED for (int other = 0; other < ATTENTION_WARPS; other++) {
                best[query] = fmaxf(best[query], shared_most[other][g + 8 * query][0]);
                bound[query] = fmaxf(bound[query], shared_most[other][g + 8 * query][1]);
            }
        }
        if (a.sinks) best[query] = fmaxf(best[query], a.sinks[heads_of_rows[query] % heads.count]);
        to_weight[query] = TWO_BYTES_TOP * power_of_two(-(int)ceilf(clamp(bound[query] - best[query], 50.0f)));
    }

    // Of the weights' low bytes and of their high bytes. They cannot overflow within 2^17 positions.
    int sums[2][EIGHTS][4] = {};
    Wide totals[2] = {};
    for (int sheet = first_sheet; sheet <= last_sheet; sheet += stride) {
        const Byte *bytes = sheet_at(sheet);
        queries.score(bytes, scores, value_scales);
        unsigned weights[2][4];
        UNROLLED for (int query = 0; query < 2; query++) {
            int integers[8], total = 0;
            UNROLLED for (int i = 0; i < 8; i++) {
                // The cache starts as zeros, so even an unseen position has a finite scale, and gets no weight.
                // A mask, since a choice would be compiled to sixteen branches.
                unsigned mask = queries.sees(query, sheet, i) ? 0xFFFFFFFF : 0;
                float term = __uint_as_float(__float_as_uint(two_to_the(scores[query][i] - best[query])) & mask);
                total += nearest(term * TOTAL_UNITS);
                integers[i] = nearest(fminf(term * value_scales[i] * to_weight[query], TWO_BYTES_TOP));
            }
            totals[query] += total;
            UNROLLED for (int byte = 0; byte < 2; byte++) {
                weights[byte][query] = pack(integers[0], integers[1], integers[2], integers[3]);
                weights[byte][query + 2] = pack(integers[4], integers[5], integers[6], integers[7]);
                UNROLLED for (int i = 0; i < 8; i++) integers[i] = high_byte(integers[i]);
            }
        }
        UNROLLED for (int part = 0; part < OUTPUTS / 16; part++) {
            uint4 values = __ldg((const uint4 *)(bytes + SHEET_ROWS * (SIZE + first_output)) + part * 32 + lane());
            UNROLLED for (int byte = 0; byte < 2; byte++) {
                multiply(sums[byte][2 * part], weights[byte], values.x, values.y);
                multiply(sums[byte][2 * part + 1], weights[byte], values.z, values.w);
            }
        }
    }

    UNROLLED for (int query = 0; query < 2; query++) totals[query] = sum_of_lanes(totals[query], 4);
    if (a.is_shared) {
        UNROLLED for (int query = 0; query < 2; query++) {
            if (t == 0) shared_totals[warp()][g + 8 * query] = totals[query];
        }
        UNROLLED for (int byte = 0; byte < 2; byte++) UNROLLED for (int eight = 0; eight < EIGHTS; eight++) {
            EACH_OF_FOUR(j) atomicAdd(&shared_sums[byte][eight][j][lane()], sums[byte][eight][j]);
        }
        __syncthreads();
        UNROLLED for (int query = 0; query < 2; query++) {
            totals[query] = 0;
            UNROLLED for (int other = 0; other < ATTENTION_WARPS; other++) {
                totals[query] += shared_totals[other][g + 8 * query];
            }
        }
    }
    UNROLLED for (int query = 0; query < 2; query++) {
        if (bundle.first_query + g + 8 * query > bundle.last_query) break;
        if (a.sinks) {
            float sink = a.sinks[heads_of_rows[query] % heads.count];
            totals[query] += nearest(two_to_the(sink - best[query]) * TOTAL_UNITS);
        }
        float to_mean = reciprocal(to_weight[query] * (float)totals[query]) * TOTAL_UNITS;
        float *attended = a.attended + (Wide)heads_of_rows[query] * heads.size;
        UNROLLED for (int eight = 0; eight < EIGHTS; eight++) {
            int at = first_output + 8 * eight + 2 * t;
            if (at >= heads.size || (a.is_shared && eight % ATTENTION_WARPS != warp())) continue;
            UNROLLED for (int odd = 0; odd < 2; odd++) {
                int j = 2 * query + odd;
                int low = a.is_shared ? shared_sums[0][eight][j][lane()] : sums[0][eight][j];
                int high = a.is_shared ? shared_sums[1][eight][j][lane()] : sums[1][eight][j];
                attended[at + odd] = tame((float)(high * 256ll + low) * to_mean);
            }
        }
    }
}

KERNEL(attend_64, AttendArguments, 32 * ATTENTION_WARPS, 1) { attend<64>(a); }
KERNEL(attend_128, AttendArguments, 32 * ATTENTION_WARPS, 1) { attend<128>(a); }
KERNEL(attend_256, AttendArguments, 32 * ATTENTION_WARPS, 1) { attend<256>(a); }
