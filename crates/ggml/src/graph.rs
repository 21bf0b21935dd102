//! One computation: described first, then run once.
//!
//! Invariant: a [`Node`] points to a tensor that lives as long as its graph, and every view lies
//! inside the tensor that it views.

use std::{
    cell::{Cell, RefCell},
    marker::PhantomData,
    ops::{Add, Mul, Range},
};

use crate::{Array, Device, Error, Shape, Type, array::context, sys};

/// A computation on arrays that live for `'a`.
pub struct Graph<'a> {
    context: sys::Handle,
    graph: sys::Handle,
    inputs: RefCell<Vec<(sys::T, Vec<u8>)>>,
    arrays: PhantomData<Cell<&'a Array>>,
}

/// A value in a graph.
#[derive(Clone, Copy)]
pub struct Node<'g> {
    context: sys::Handle,
    tensor: sys::T,
    writable: bool,
    /// That of the [`Array`] that it is.
    kernel: Option<sys::Kernel>,
    /// Whether it comes of an array that is.
    is_on_cpu: bool,
    graph: PhantomData<&'g ()>,
}

impl<'a> Graph<'a> {
    /// With room for `nodes` nodes, views included.
    pub fn new(nodes: usize) -> Self {
        let graph_bytes = sys::ggml_graph_overhead_custom(nodes, false);
        let context = context(graph_bytes + nodes * sys::ggml_tensor_overhead());
        // SAFETY: the context has room for it.
        let graph = unsafe { sys::ggml_new_graph_custom(context, nodes, false) };
        Self { context, graph, inputs: RefCell::default(), arrays: PhantomData }
    }

    /// The array's values, as they are after the writes that were added before they are used.
    pub fn array(&self, array: &'a Array) -> Node<'_> {
        let (&Array { tensor, kernel, is_on_cpu, .. }, writable) =
            (array, array.borrowed.is_none());
        Node { context: self.context, tensor, writable, kernel, is_on_cpu, graph: PhantomData }
    }

    /// Values from outside.
    pub fn input(&self, shape: Shape, values: &[f32]) -> Node<'_> {
        self.given(Type::F32, shape, values.iter().flat_map(|it| it.to_ne_bytes()).collect())
    }

    /// Whole numbers from outside.
    pub fn integers(&self, values: &[i32]) -> Node<'_> {
        let bytes = values.iter().flat_map(|it| it.to_ne_bytes()).collect();
        self.given(Type::I32, [values.len(), 1, 1], bytes)
    }

    fn given(&self, kind: Type, shape: Shape, bytes: Vec<u8>) -> Node<'_> {
        assert_eq!(kind.bytes(shape), Some(bytes.len()));
        let [n0, n1, n2] = shape.map(|length| length as i64);
        // SAFETY: the context is alive, and ggml checks that it has room.
        let tensor = unsafe {
            let tensor = sys::ggml_new_tensor_3d(self.context, kind.0, n0, n1, n2);
            sys::ggml_set_input(tensor);
            sys::ggml_build_forward_expand(self.graph, tensor);
            tensor
        };
        self.inputs.borrow_mut().push((tensor, bytes));
        let (writable, kernel, is_on_cpu) = Default::default();
        Node { context: self.context, tensor, writable, kernel, is_on_cpu, graph: PhantomData }
    }

    /// Copies `from` over `to`, which is part of an array, converting the values to its type.
    pub fn write(&self, from: Node, to: Node) {
        assert!(to.writable && from.context == self.context && to.context == self.context);
        // SAFETY: both are of this graph, and the memory may be written.
        unsafe {
            let copy = sys::ggml_cpy(self.context, from.tensor, to.tensor);
            sys::ggml_build_forward_expand(self.graph, copy);
        }
    }

    /// Does the writes, and gives the values of `output`, if there is one.
    pub fn run(
        &self,
        device: &mut Device,
        threads: usize,
        output: Option<Node>,
    ) -> Result<Vec<f32>, Error> {
        let output = output.map(Node::contiguous);
        // SAFETY: every tensor is of this graph, and gets its memory before it is set or read.
        unsafe {
            if let Some(output) = output {
                assert!(output.context == self.context && output.raw().kind == Type::F32.0);
                sys::ggml_set_output(output.tensor);
                sys::ggml_build_forward_expand(self.graph, output.tensor);
            }
            let nodes = 0..sys::ggml_graph_n_nodes(self.graph);
            let mut nodes = nodes.map(|index| sys::ggml_graph_node(self.graph, index));
            if !nodes.all(|node| sys::ggml_backend_supports_op(device.backend, node)) {
                return Err(Error::Unsupported);
            }
            // Left to itself, the allocator keeps the last plan for any graph of as many nodes.
            if !sys::ggml_gallocr_reserve(device.allocator, self.graph)
                || !sys::ggml_gallocr_alloc_graph(device.allocator, self.graph)
            {
                return Err(Error::OutOfMemory);
            }
            for (tensor, bytes) in self.inputs.take() {
                sys::ggml_backend_tensor_set(tensor, bytes.as_ptr(), 0, bytes.len());
            }
            if device.is_cpu {
                sys::ggml_backend_cpu_set_n_threads(device.backend, threads.clamp(1, 256) as i32);
            }
            if sys::ggml_backend_graph_compute(device.backend, self.graph) != 0 {
                return Err(Error::Unsupported);
            }
            let Some(output) = output else { return Ok(Vec::new()) };
            let mut values = vec![0.0; output.shape().iter().product()];
            let bytes = sys::ggml_nbytes(output.tensor);
            assert_eq!(bytes, size_of_val(values.as_slice()));
            sys::ggml_backend_tensor_get(output.tensor, values.as_mut_ptr(), 0, bytes);
            Ok(values)
        }
    }
}

impl Drop for Graph<'_> {
    fn drop(&mut self) {
        // SAFETY: it is ours, and every node borrows the graph.
        unsafe { sys::ggml_free(self.context) }
    }
}

/// The values in a block of the types that ggml calls K and IQ.
const WIDE_BLOCK: usize = 256;
/// For fewer rows, ggml has another product on a processor, which adds up in another order.
const BATCH_ROWS_MIN: usize = if cfg!(target_arch = "x86_64") { 2 } else { 4 };

/// The node that a ggml operation makes of `$node` and further arguments.
macro_rules! apply {
    ($operation:ident, $node:expr $(, $argument:expr)*) => {{
        let node = $node;
        // SAFETY: the tensors are alive, and ggml checks their shapes and the context's room.
        let tensor = unsafe { sys::$operation(node.context, node.tensor $(, $argument)*) };
        Node { tensor, kernel: None, ..node }
    }};
}

impl Node<'_> {
    /// The lengths of its axes.
    pub fn shape(self) -> Shape {
        std::array::from_fn(|axis| self.raw().lengths[axis] as usize)
    }

    /// The same values in another shape.
    pub fn reshape(self, shape: Shape) -> Self {
        let [n0, n1, n2] = shape.map(|length| length as i64);
        apply!(ggml_reshape_3d, self.contiguous(), n0, n1, n2)
    }

    /// A view of a part of each axis. The first axis must be the one that was stored first.
    pub fn slice(self, ranges: [Range<usize>; 3]) -> Self {
        let (strides, shape) = (self.raw().strides, self.shape());
        assert!((0..3).all(|axis| !ranges[axis].is_empty() && ranges[axis].end <= shape[axis]));
        assert_eq!(Type(self.raw().kind).bytes([1, 1, 1]), Some(strides[0]));
        let offset = (0..3).map(|axis| ranges[axis].start * strides[axis]).sum();
        let [n0, n1, n2] = ranges.map(|range| range.len() as i64);
        apply!(ggml_view_3d, self, n0, n1, n2, strides[1], strides[2], offset)
    }

    /// A view in which each axis has moved to the place given.
    pub fn permute(self, [to0, to1, to2]: [i32; 3]) -> Self {
        apply!(ggml_permute, self, to0, to1, to2, 3)
    }

    /// This and then `other`, along `axis`.
    pub fn concat(self, other: Self, axis: i32) -> Self {
        apply!(ggml_concat, self, other.tensor, axis)
    }

    /// The dot product of each of this one's rows with each of `other`'s, summed in `f32`. If this is an array on a
    /// processor, a row's result has the same bits whatever rows come with it, so a lost hop can be computed again.
    ///
    /// For weights in blocks of 256, ggml rounds `other` to 8 bits with one step for so many values,
    /// which is too coarse. So there, what that rounding loses is multiplied too.
    pub fn dot(self, other: Self) -> Self {
        if !self.has_wide_blocks() {
            return self.product(other);
        }
        let kept = other.rounded(WIDE_BLOCK);
        self.product(kept) + self.product(apply!(ggml_sub, other, kept.tensor))
    }

    /// Whether it is stored in blocks of 256.
    pub fn has_wide_blocks(self) -> bool {
        Type(self.raw().kind).block_size() == WIDE_BLOCK
    }

    /// Rounded to 8 bits, with one step for each `block` values.
    pub fn rounded(self, block: usize) -> Self {
        let (shape, size) = (self.shape(), block as i32);
        let blocks = self.reshape([block, shape.iter().product::<usize>() / block, 1]);
        let sizes = apply!(ggml_abs, blocks);
        let largest = apply!(ggml_pool_2d, sizes, sys::POOL_MAX, size, 1, size, 1, 0.0, 0.0);
        let steps = largest.affine(1.0 / 127.0, f32::MIN_POSITIVE);
        (apply!(ggml_round, apply!(ggml_div, blocks, steps.tensor)) * steps).reshape(shape)
    }

    fn product(self, other: Self) -> Self {
        if let Some(kernel) = self.kernel {
            let ([width, outputs, _], rows) = (self.shape(), other.shape()[1]);
            assert_eq!(other.shape(), [width, rows, 1]);
            let x = apply!(ggml_cast, other.contiguous(), Type::Q8_1.0).tensor;
            // SAFETY: the context is alive. This tensor only gives the result its shape.
            let tensor = unsafe {
                sys::ggml_new_tensor_3d(self.context, Type::F32.0, outputs as i64, rows as i64, 1)
            };
            let (like, nothing) = (Node { tensor, ..other }, std::ptr::null_mut());
            return apply!(
                ggml_map_custom3,
                like,
                self.tensor,
                x,
                kernel,
                sys::ALL_THREADS,
                nothing
            );
        }
        let ([width, rows, batches], outputs) = (other.shape(), self.shape()[1]);
        if self.is_on_cpu && self.has_wide_blocks() && batches == 1 {
            // With each row in a batch of its own, ggml keeps to one product.
            return self.ggmls_product(other.reshape([width, 1, rows])).reshape([outputs, rows, 1]);
        }
        if self.is_on_cpu && rows < BATCH_ROWS_MIN && !self.has_one_order() {
            let padded =
                (1..BATCH_ROWS_MIN.div_ceil(rows)).fold(other, |all, _| all.concat(other, 1));
            return self.ggmls_product(padded).slice([0..outputs, 0..rows, 0..batches]);
        }
        self.ggmls_product(other)
    }

    /// Whether ggml's two products on a processor give the same bits for its type.
    fn has_one_order(self) -> bool {
        let kinds = [Type::Q4_0, Type::Q4_1, Type::Q5_0, Type::Q5_1, Type::Q8_0];
        cfg!(target_arch = "x86_64") && kinds.contains(&Type(self.raw().kind))
    }

    fn ggmls_product(self, other: Self) -> Self {
        let product = apply!(ggml_mul_mat, self, other.tensor);
        // SAFETY: it is a matrix product of this graph.
        unsafe { sys::ggml_prec_set_acc(product.tensor, sys::PRECISION_F32) };
        product
    }

    /// Each row divided by its root mean square.
    pub fn rms_norm(self, epsilon: f32) -> Self {
        apply!(ggml_rms_norm, self, epsilon)
    }

    /// The softmax of each row of `self * scale + mask`.
    pub fn softmax(self, scale: f32, mask: Self) -> Self {
        apply!(ggml_soft_max_ext, self, mask.tensor, scale, 0.0)
    }

    /// Turns the `i`th pair of each head in `[head size, heads, rows]` by `position / divisors[i]`.
    /// A pair is two neighbours, or else a value from each half.
    pub fn rotate(self, positions: Self, divisors: Self, neighbours: bool) -> Self {
        let mode = if neighbours { sys::ROPE_NEIGHBOURS } else { sys::ROPE_HALVES };
        let (at, by, size) = (positions.tensor, divisors.tensor, 2 * divisors.shape()[0] as i32);
        // With a base of 1 ggml adds no frequencies of its own, which it finds by repeated rounding.
        apply!(ggml_rope_ext, self, at, by, size, mode, 0, 1.0, 1.0, 0.0, 1.0, 0.0, 0.0)
    }

    /// `self * scale + bias`.
    pub fn affine(self, scale: f32, bias: f32) -> Self {
        apply!(ggml_scale_bias, self, scale, bias)
    }

    /// `1 / (1 + exp(-self))`.
    pub fn sigmoid(self) -> Self {
        apply!(ggml_sigmoid, self)
    }

    /// `silu(self) * up`.
    pub fn swiglu(self, up: Self) -> Self {
        apply!(ggml_swiglu_split, self, up.tensor)
    }

    /// `gelu(self) * up`. On a processor, GELU comes from a table of `f16` values.
    pub fn geglu(self, up: Self) -> Self {
        apply!(ggml_geglu_split, self, up.tensor)
    }

    fn contiguous(self) -> Self {
        // SAFETY: the tensor is alive.
        if unsafe { sys::ggml_is_contiguous(self.tensor) } { self } else { apply!(ggml_cont, self) }
    }

    fn raw(&self) -> &sys::Tensor {
        // SAFETY: the tensor is alive, and these fields never change.
        unsafe { &*self.tensor }
    }
}

/// The right side is repeated to fit the left.
impl Add for Node<'_> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        apply!(ggml_add, self, other.tensor)
    }
}

/// Value by value. The right side is repeated to fit the left.
impl Mul for Node<'_> {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        apply!(ggml_mul, self, other.tensor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_has_the_same_product_whatever_rows_come_with_it() {
        let (mut device, shape @ [width, outputs, _]) = (Device::cpu().unwrap(), [512, 32, 1]);
        let noise =
            |at: usize| ((at as u64 + 1).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
        let x = Vec::from_iter((0..20 * width).map(|at| f32::from(noise(at)) / 100.0 - 1.2));
        for kind in [0, 1, 2, 3, 6, 7, 8, 10, 11, 12, 13, 14, 20, 23, 30].map(Type) {
            // With that bit clear, no value or step is infinite.
            let bytes = Vec::from_iter((0..kind.bytes(shape).unwrap()).map(|at| noise(at) & 0xbf));
            let weights = Array::weights(&device, kind, shape, bytes.into()).unwrap();
            let [alone, others @ ..] = [1, 2, 3, 7, 8, 20].map(|rows| {
                let graph = Graph::new(64);
                let y =
                    graph.array(&weights).dot(graph.input([width, rows, 1], &x[..rows * width]));
                graph.run(&mut device, 1 + rows % 3, Some(y)).unwrap()[..outputs].to_vec()
            });
            assert!(others.iter().all(|it| *it == alone), "type {}", kind.0);
        }
    }
}
