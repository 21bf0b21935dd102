// The checksums of crates/exact/src/checksums.rs. A pass in which no bit flipped leaves all balances at zero.

uint factor_of(uint index) {
    uint mixed = (index + 1) * 0x9E3779B1u;
    return (mixed ^ (mixed >> 15)) | 1;
}
