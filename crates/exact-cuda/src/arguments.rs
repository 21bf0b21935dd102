//! The structs that kernels are given. Each is the twin of one in `kernels/`, where its fields are explained.

use bytemuck::{Pod, Zeroable};

use crate::Address;

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Results {
    pub sums: Address,
    pub scales: Address,
    pub biases: Address,
    pub input_scales: Address,
    pub stride: u32,
    pub lines_per_row: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct ProductArguments {
    pub weights: Address,
    pub groups: Address,
    pub panels: Address,
    pub sums: Address,
    pub steps: u32,
    pub lines: u32,
    pub stride: u32,
    pub unused: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct BalanceArguments {
    pub checks: Address,
    pub panels: Address,
    pub sums: Address,
    pub balances: Address,
    pub columns: u32,
    pub results: u32,
    pub stride: u32,
    pub unused: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct RunsArguments {
    pub runs: Address,
    pub damaged: Address,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct CodingArguments {
    pub floats: Address,
    pub bytes: Address,
    pub scales: Address,
    pub count: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct BranchArguments {
    pub branch: Results,
    pub rows: Address,
    pub gains: Address,
    pub width: u32,
    pub epsilon: f32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct PrepareArguments {
    pub results: Results,
    pub rows: Address,
    pub multipliers: Address,
    pub mixed: Address,
    pub meetings: Address,
    pub panels: Address,
    pub input_scales: Address,
    pub source: u32,
    pub columns: u32,
    pub lines_per_row: u32,
    pub epsilon: f32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct LogitsArguments {
    pub results: Results,
    pub logits: Address,
    pub tokens: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct VisitArguments {
    pub results: Results,
    pub visits: Address,
    pub rows: Address,
    pub gathered: Address,
    pub width: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Heads {
    pub cache: Address,
    pub queries: Address,
    pub query_scales: Address,
    pub count: u32,
    pub kv_count: u32,
    pub size: u32,
    pub padded_size: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Place {
    pub position: u32,
    pub page: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct PlaceArguments {
    pub projected: Results,
    pub heads: Heads,
    pub places: Address,
    pub turns: Address,
    pub query_gains: Address,
    pub key_gains: Address,
    pub epsilon: f32,
    pub score_scale: f32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Bundle {
    pub first_row: u32,
    pub position: u32,
    pub first_page: u32,
    pub first_query: u32,
    pub last_query: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct AttendArguments {
    pub heads: Heads,
    pub bundles: Address,
    pub pages: Address,
    pub attended: Address,
    pub sinks: Address,
    pub bundle_count: u32,
    pub window: u32,
    pub is_shared: u32,
    pub unused: u32,
}
